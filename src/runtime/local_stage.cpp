#include "runtime/local_stage.hpp"

#include <unistd.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <ranges>

#include "base/checksum.hpp"
#include "base/fifo.hpp"

namespace gridcast::runtime {
namespace {

using engine::Combined;
using engine::RankBytes;
using fabric::Payload;

// The ranks may be this far behind in taking a call's output.
constexpr std::size_t kMostUndelivered = 4 << 20;
// A rank that sleeps is woken for no less, unless the node has to wait for it.
constexpr std::size_t kDeliveredPerWake = 1 << 20;
// A longer payload costs little besides its bytes.
constexpr std::size_t kLongestBundled = 64 << 10;

// A bundle stays in a core's own cache while all ranks take it. Its size differs from node to node,
// or those of a core would all wake their ranks at once, and hold up each other's packets.
std::size_t usual_bundle_bytes() {
  constexpr std::size_t kLeast = 384 << 10;
  return kLeast + base::checksum_of_numbers(::getpid()) % (kLeast * 2 / 3);
}

// A block, which is held until all its moves are done.
struct Errand {
  Payload payload;
  std::size_t moves_left = 0;
  Combined result;  // Null for a delivery.
};

// The node's record of a track.
struct Ledger {
  Track* track = nullptr;
  std::uint64_t ordered = 0;
  std::uint64_t done = 0;
  base::Fifo<Move> backlog;                     // The track has no room for them yet.
  base::Fifo<std::shared_ptr<Errand>> errands;  // One for each move that is not known to be done.

  // Returns whether it has ordered any.
  bool order_backlog() {
    const std::uint64_t before = ordered;
    while (!backlog.empty() && ordered - done < Track::kLength)
      track->moves[ordered++ % Track::kLength] = backlog.pop_front();
    if (ordered > before) track->ordered.store(ordered, std::memory_order_release);
    return ordered > before;
  }
};

struct Member {
  engine::Slot slot = 0;
  bool is_staged = false;
  Ledger inward;
  Ledger outward;
  std::optional<Mover> nodes_mover;
  std::size_t unrung = 0;  // Bytes that were ordered since its bell last rang.
};

// It waits for a link thread to copy its bytes into the heap, or for an earlier one that does.
struct Delivery {
  std::shared_ptr<Errand> errand;
  std::vector<RankBytes> pieces;
};

// Ranks that sleep would not look at a short delivery anyway. So those are only laid one behind
// another, and become one errand when the ranks are to be woken.
struct Bundle {
  std::shared_ptr<SharedBlock> block;
  std::span<std::byte> room;  // What is left of it.
  std::vector<RankBytes> pieces;
};

}  // namespace

class LocalStages::Stage final : public engine::Staging {
 public:
  Stage(LocalStages& all, std::span<const engine::LocalCall> calls, bool combines,
        std::size_t output_size, const Announce& announce)
      : all_(all),
        id_(++all.last_id_),
        output_size_(output_size),
        block_(all.take_sheet()),
        sheet_(all.heap_.as<StageSheet>(block_->offset)),
        members_(std::make_shared<std::vector<Member>>(calls.size())),
        by_slot_(all.slots_),
        is_staged_(all.slots_) {
    sheet_.stations = calls.size();
    sheet_.is_chain = combines;
    sheet_.node_awaits_outward = false;
    for (std::size_t place = 0; place < calls.size(); ++place) {
      const auto& [slot, rank, call] = calls[place];
      Station& station = *new (&sheet_.station(place)) Station;
      station.slot = slot;
      station.is_the_nodes = call->loan == 0;
      Member& member = *(by_slot_[slot] = &(*members_)[place]);
      member.slot = slot;
      member.is_staged = is_staged_[slot] = !station.is_the_nodes;
      member.inward.track = &station.inward;
      member.outward.track = &station.outward;
      if (combines && !member.is_staged) {
        member.nodes_mover.emplace(
            all.node_, sheet_, place,
            Mover::Call{
                .type = call->type, .op = call->op, .to_checksum = Mover::to_checksum(*call)});
      }
    }
    sheet_.id = id_;
    for (std::size_t place = 0; place < calls.size(); ++place) {
      const engine::CollectiveArgs& call = *calls[place].issue;
      if (call.loan != 0) announce(calls[place].slot, {call.loan, id_, block_->offset, place});
    }
  }

  ~Stage() override {
    sheet_.id = 0;
    all_.closed_.push_back({id_, std::move(block_), std::move(members_)});
    all_.tidy();
  }

  Combined fetch(std::span<const RankBytes> pieces, std::size_t size, Source source) override {
    if (source == Source::output) {
      close_bundle();
      for (const Delivery& earlier : deliveries_) earlier.errand->payload.block->await_making();
      order_deliveries();
    }
    const std::shared_ptr<SharedBlock> block = all_.heap_.allocate(size);
    const auto errand = std::make_shared<Errand>(Errand{
        {block, block->bytes.data(), 0, size}, 0, std::make_shared<std::optional<Payload>>()});
    const bool is_chain = sheet_.is_chain && source == Source::input;
    for (const RankBytes& piece : pieces) {
      Member& member = *by_slot_[piece.slot];
      if (!member.is_staged && !is_chain) {
        fabric::copy_bytes(all_.memory_.read(piece.slot, piece.address, piece.size).bytes(),
                           &block->bytes[piece.offset]);
        continue;
      }
      const bool follows = is_chain && &member != &members_->front();
      add(source == Source::input ? member.inward : member.outward, errand,
          {piece.address, block->offset + piece.offset, static_cast<std::uint32_t>(piece.size),
           follows ? Move::Kind::combine : Move::Kind::give});
      // One that follows is woken by the station before it.
      if (!follows) member.unrung = kDeliveredPerWake;
    }
    if (source == Source::output) outputs_awaited_.push_back(errand->result);
    if (errand->moves_left == 0) *errand->result = std::move(errand->payload);
    return errand->result;
  }

  // The ranks' moves are ordered first, so that they work while the node does.
  void deliver(std::span<const RankBytes> pieces, const Payload& payload) override {
    const bool is_bundled =
        bundles_ && payload.size <= kLongestBundled && payload.thread() == fabric::kNoThread;
    is_bundled ? add_to_bundle(pieces, payload) : deliver_at_once(pieces, payload);
    delivered_ = std::min(delivered_ + payload.size, output_size_);
    for (const RankBytes& piece : pieces) {
      if (is_staged_[piece.slot]) continue;
      all_.memory_.write(piece.slot, piece.address, payload.slice(piece.offset, piece.size),
                         output_size_);
    }
  }

  std::optional<std::uint64_t> checksum_of_input(engine::Slot slot) const override {
    const Station& station = sheet_.station(by_slot_[slot] - members_->data());
    if (!station.has_checksum.load(std::memory_order_acquire)) return std::nullopt;
    return station.checksum;
  }

  bool has_room() const override { return undelivered_ < kMostUndelivered; }
  bool has_delivered_all() const override { return undelivered_ == 0 && !bundle_.block; }

  bool advance(bool is_ending) override {
    if (is_ending) close_bundle();
    if (open_moves_ == 0 && deliveries_.empty()) return false;
    order_deliveries();
    std::erase_if(outputs_awaited_, [](const auto& result) {
      return result.use_count() == 1 || result->has_value();
    });
    const bool awaits = is_ending || !has_room() || !outputs_awaited_.empty();
    if (awaits != sheet_.node_awaits_outward.load(std::memory_order_relaxed))
      sheet_.node_awaits_outward = awaits;
    publish(awaits ? 1 : kDeliveredPerWake);
    bool has_changed = false;
    for (Member& member : *members_) {
      if (member.nodes_mover && member.nodes_mover->has_work()) {
        member.nodes_mover->work();
        has_changed = true;
      }
      has_changed = note_done(member.inward) || has_changed;
      has_changed = (note_done(member.outward) && awaits) || has_changed;
    }
    return publish(awaits ? 1 : kDeliveredPerWake) || has_changed;
  }

  void list_working_set(base::WorkingSet& set) const override {
    set.add(*this);
    set.add_methods(*this, 8);
    set.add_bytes(bundle_.pieces.data() + bundle_.pieces.size(), 2 * base::kCacheLine);
    set.add_bytes(bundle_.room.data(), 1);
  }

 private:
  void add(Ledger& ledger, const std::shared_ptr<Errand>& errand, Move move) {
    ledger.backlog.push_back(move);
    ledger.errands.push_back(errand);
    ++errand->moves_left;
    ++open_moves_;
  }

  void deliver_at_once(std::span<const RankBytes> pieces, const Payload& payload) {
    close_bundle();
    Delivery delivery;
    delivery.pieces.reserve(pieces.size());
    std::ranges::copy_if(pieces, std::back_inserter(delivery.pieces),
                         [&](const RankBytes& piece) { return is_staged_[piece.slot]; });
    if (!delivery.pieces.empty()) {
      delivery.errand = std::make_shared<Errand>(Errand{in_heap(payload)});
      undelivered_ += payload.size;
      deliveries_.push_back(std::move(delivery));
    }
    order_deliveries();
    // Towards the end they are woken sooner, so that little is left to do after the last packet.
    const std::size_t left = output_size_ - std::min(delivered_ + payload.size, output_size_);
    publish(std::clamp<std::size_t>(left, 1, kDeliveredPerWake));
  }

  void add_to_bundle(std::span<const RankBytes> pieces, const Payload& payload) {
    const auto is_staged = [&](const RankBytes& piece) { return is_staged_[piece.slot]; };
    if (std::ranges::none_of(pieces, is_staged)) return;
    if (bundle_.room.size() < payload.size) close_bundle();
    if (!bundle_.block) open_bundle(payload.size);
    const std::size_t offset = bundle_size_ - bundle_.room.size();
    engine::copy_to_output(payload.bytes(), reinterpret_cast<engine::Address>(bundle_.room.data()),
                           output_size_);
    bundle_.room = bundle_.room.subspan(payload.size);
    for (RankBytes piece : pieces | std::views::filter(is_staged)) {
      piece.offset += offset;
      bundle_.pieces.push_back(piece);
    }
  }

  // Towards the end they are shorter, so that little is left to do after the last packet.
  void open_bundle(std::size_t least) {
    const std::size_t left = output_size_ - delivered_;
    const std::size_t wanted = left <= 2 * kLongestBundled ? 2 * kLongestBundled : left / 4 * 3;
    bundle_size_ = std::max(least, std::min(wanted, all_.bundle_bytes_));
    bundle_.block = all_.heap_.allocate(bundle_size_);
    bundle_.room = bundle_.block->bytes;
  }

  void close_bundle() {
    if (!bundle_.block) return;
    const Payload filled{bundle_.block, bundle_.block->bytes.data(), 0,
                         bundle_size_ - bundle_.room.size()};
    undelivered_ += filled.size;
    deliveries_.push_back({std::make_shared<Errand>(Errand{filled}), joined(bundle_.pieces)});
    bundle_.block.reset();
    bundle_.room = {};
    bundle_.pieces.clear();
    order_deliveries();
    publish(1);
  }

  // Each rank's pieces stay in their order, since a later one may write over an earlier.
  static std::vector<RankBytes> joined(std::span<RankBytes> pieces) {
    std::ranges::stable_sort(pieces, {}, &RankBytes::slot);
    std::vector<RankBytes> runs;
    for (const RankBytes& piece : pieces) {
      const bool follows = !runs.empty() && runs.back().slot == piece.slot &&
                           runs.back().address + runs.back().size == piece.address &&
                           runs.back().offset + runs.back().size == piece.offset;
      follows ? void(runs.back().size += piece.size) : runs.push_back(piece);
    }
    return runs;
  }

  Payload in_heap(const Payload& payload) const {
    if (payload.block && all_.heap_.offset_of(payload.base)) return payload;
    const std::shared_ptr<SharedBlock> block = all_.heap_.allocate(payload.size);
    Payload copy{block, block->bytes.data(), 0, payload.size};
    all_.memory_.fill(copy, {&payload, 1});
    return copy;
  }

  void order_deliveries() {
    while (!deliveries_.empty() && !deliveries_.front().errand->payload.block->is_being_made()) {
      const auto [errand, pieces] = deliveries_.pop_front();
      const HeapOffset offset = all_.heap_.offset_of(errand->payload.bytes().data()).value();
      for (const RankBytes& piece : pieces) {
        Member& member = *by_slot_[piece.slot];
        add(member.outward, errand,
            {piece.address, offset + piece.offset, static_cast<std::uint32_t>(piece.size),
             Move::Kind::take});
        member.unrung += piece.size;
      }
    }
  }

  // Returns whether it has ordered any. The chain's moves are ordered from its end, so that no
  // station is woken by the one before it while it has none.
  bool publish(std::size_t least_to_ring) {
    bool has_ordered = false;
    for (auto member = members_->rbegin(); member != members_->rend(); ++member) {
      const bool was_full =
          member->outward.backlog.size() + member->outward.ordered - member->outward.done >
          Track::kLength;
      const bool inward = member->inward.order_backlog();
      const bool outward = member->outward.order_backlog();
      has_ordered = has_ordered || inward || outward;
      if (outward) member->unrung = std::max<std::size_t>(member->unrung, 1);
      if (!member->is_staged) continue;
      const bool follows = sheet_.is_chain && &*member != &members_->front();
      const bool is_urgent = (inward && (!follows || is_behind(*member))) || (was_full && outward);
      if (!is_urgent && member->unrung < least_to_ring) continue;
      member->unrung = 0;
      all_.wake(member->slot);
    }
    return has_ordered;
  }

  // Whether the station before it has gone further, as it may have while this one's track was full.
  bool is_behind(const Member& member) const {
    const auto place = static_cast<std::size_t>(&member - members_->data());
    std::atomic_thread_fence(std::memory_order_seq_cst);
    return sheet_.station(place - 1).bytes_in > sheet_.station(place).bytes_in;
  }

  // Returns whether any move was found to be done.
  bool note_done(Ledger& ledger) {
    if (ledger.done == ledger.ordered) return false;
    const std::uint64_t before = ledger.done;
    for (const std::uint64_t done = ledger.track->done; ledger.done < done; ++ledger.done) {
      const std::shared_ptr<Errand> errand = ledger.errands.pop_front();
      --open_moves_;
      if (--errand->moves_left > 0) continue;
      if (errand->result) {
        *errand->result = std::move(errand->payload);
      } else {
        undelivered_ -= errand->payload.size;
      }
    }
    return ledger.done > before;
  }

  LocalStages& all_;
  const StageId id_;
  const std::size_t output_size_;
  std::shared_ptr<SharedBlock> block_;
  StageSheet& sheet_;
  std::shared_ptr<std::vector<Member>> members_;  // By station. They hold the blocks.
  std::vector<Member*> by_slot_;
  boost::container::small_vector<bool, 32> is_staged_;  // By slot.
  const bool bundles_ = !all_.node_.board.ranks_may_spin;
  Bundle bundle_;
  std::size_t bundle_size_ = 0;
  std::size_t open_moves_ = 0;  // That are not known to be done.
  base::Fifo<Delivery> deliveries_;
  std::vector<Combined> outputs_awaited_;
  std::size_t undelivered_ = 0;
  std::size_t delivered_ = 0;  // Or begun to be.
};

LocalStages::LocalStages(SharedHeap& heap, NodeBoard& board, engine::Slot slots,
                         ThreadedMemory& memory)
    : heap_(heap),
      node_{heap, board},
      slots_(slots),
      memory_(memory),
      bundle_bytes_(usual_bundle_bytes()) {}

std::unique_ptr<engine::Staging> LocalStages::open(std::span<const engine::LocalCall> calls,
                                                   bool combines, std::size_t output_size,
                                                   const Announce& announce) {
  return std::make_unique<Stage>(*this, calls, combines, output_size, announce);
}

std::shared_ptr<SharedBlock> LocalStages::take_sheet() {
  tidy();
  if (spare_sheets_.empty()) return heap_.allocate(StageSheet::bytes_for(slots_));
  std::shared_ptr<SharedBlock> sheet = std::move(spare_sheets_.back());
  spare_sheets_.pop_back();
  return sheet;
}

void LocalStages::wake(engine::Slot slot) {
  if (node_.board.ranks_may_spin) return node_.board.seat(slot).bell.ring();
  if (std::ranges::count(to_wake_, slot) == 0) to_wake_.push_back(slot);
}

void LocalStages::wake_movers() {
  for (const engine::Slot slot : to_wake_) node_.board.seat(slot).bell.ring();
  to_wake_.clear();
}

void LocalStages::tidy() {
  std::erase_if(closed_, [this](Closed& stage) {
    for (engine::Slot slot = 0; slot < slots_; ++slot) {
      if (node_.board.seat(slot).at_work_on == stage.id) return false;
    }
    spare_sheets_.push_back(stage.sheet);
    return true;
  });
}

}  // namespace gridcast::runtime
