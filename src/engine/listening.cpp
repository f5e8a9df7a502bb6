#include "engine/listening.hpp"

#include <algorithm>
#include <numeric>

#include "engine/deliveries.hpp"
#include "engine/problem.hpp"
#include "engine/roles.hpp"
#include "plan/taps.hpp"

namespace gridcast::engine {
namespace {

std::size_t result_bytes(const CollectiveArgs& call, const RankMap& rank_map, NodeId self) {
  if (!call.deliveries.empty()) return bytes_delivered_to(self, call, rank_map);
  return has_blocks(call.collective) ? layout_of(call, rank_map)->offsets.back()
                                     : call.count * call.element;
}

// Its sign tells which of two calls is the later.
std::int32_t lead_of(const fabric::Label& label, const fabric::Label& other) {
  const std::uint32_t places = (label.opcode & ~kOpcodeBits) - (other.opcode & ~kOpcodeBits);
  return static_cast<std::int32_t>(
      label.sequence != other.sequence ? label.sequence - other.sequence : places);
}

// The call that some member had begun with the listeners in it, and that the verdict leaves open.
std::optional<CallPosition> open_heard_call(const CommProgress* verdict) {
  if (verdict == nullptr || verdict->all_prepared) return std::nullopt;
  if (verdict->some_begun && verdict->is_heard) return CallPosition{verdict->next, 0};
  const auto fence = verdict->batch ? verdict->batch->open_heard_fence() : std::nullopt;
  return fence ? std::optional(CallPosition{verdict->next, *fence}) : std::nullopt;
}

}  // namespace

// One call under one map, as an Attempt is on a member. The lender sees to a spare's links.
class Listening::Hearing final : Commit::Listener {
 public:
  Hearing(NodeContext& context, LocalView& view, const fabric::Label& label)
      : view_(view),
        waves_{.context = context, .view = view, .label = label, .is_silent = true},
        announcement_(context, label, view.calls.parent.value()) {}

  Announcement& announcement() { return announcement_; }
  const fabric::Label& label() const { return waves_.label; }
  bool has_begun() const { return transfer_.has_value(); }
  bool awaits_plan() const { return transfer_ && transfer_->awaits_plan(); }
  bool is_planned() const { return transfer_ && !transfer_->awaits_plan(); }
  bool prepared() const { return commit_ && commit_->prepared(); }
  bool committed() const { return commit_ && commit_->committed(); }
  std::unique_ptr<Execution> suspend() && { return std::move(transfer_.value()).suspend(); }

  void begin(OpenCall& open, Resumption* resumption, std::uint32_t earlier_plans) {
    const LocalCall call{0, Buffers::kListener, &open.call};
    const RankMap& rank_map = *view_.rank_map;
    waves_.sequence = open.call.sequence;
    Commit::Listener& self = *this;
    Commit& commit = commit_.emplace(waves_, self, std::span(&call, 1));
    commit.on_planned({.common = earlier_plans});
    transfer_.emplace(
        waves_.context, view_, waves_.label, open.call,
        open.call.deliveries.empty()
            ? Buffers(rank_map, {&call, 1}, *open.result)
            : Buffers(call, trades_of_deliveries(open.call, rank_map), view_.self, *open.result),
        resumption);
  }

  bool begin_if_planned() {
    const std::optional<PlanHashes> hashes = transfer_.value().begin_if_planned();
    if (!hashes) return false;
    commit_.value().on_planned(*hashes);
    awaits_go_ = transfer_->borrows_links();
    return true;
  }

  // These two are for one that is planned.
  void on_packet(fabric::Packet&& packet) {
    const Opcode opcode = opcode_of(packet);
    if (is_on_channel(opcode)) return transfer_.value().on_packet(std::move(packet));
    if (opcode == Opcode::clear_links)
      return void(waves_.send_up(view_.calls, Opcode::links_cleared));
    if (opcode != Opcode::go) return commit_.value().on_packet(packet);
    awaits_go_ = false;
    transfer_.value().on_go(packet.label.tag != 0);
  }
  bool advance() {
    Commit& commit = commit_.value();
    Transfer& transfer = transfer_.value();
    if (commit.committed()) return false;
    commit.advance_call();
    const bool more = !transfer.awaits_match() && transfer.run();
    if (transfer.done() && !awaits_go_ && !commit.delivered()) {
      commit.tell_room_for_record(waves_.context.heard.room());
      commit.on_delivered();
    }
    commit.advance();
    return more;
  }

 private:
  void on_matched() override { transfer_.value().on_matched(); }
  void on_committed() override {}

  LocalView& view_;
  Waves waves_;
  Announcement announcement_;
  std::optional<Commit> commit_;
  std::optional<Transfer> transfer_;
  bool awaits_go_ = false;
};

Listening::Listening(NodeContext& context) : context_(context) {}
Listening::~Listening() = default;

std::shared_ptr<RankMap> Listening::world_on(const Map& map) const {
  const NodeConfig& config = context_.config;
  std::vector<Rank> everyone(context_.ranks.size());
  std::iota(everyone.begin(), everyone.end(), 0);
  const auto let_go = std::bind_front(&Host::free_aside, &context_.host);
  return freed_aside(context_.host,
                     config.rank_maps->rank_map(config, map, RankList(everyone), let_go));
}

LocalView& Listening::view() {
  if (!view_) view_ = LocalView::of_listener(world_on(map_.value()), context_.config.node);
  return *view_;
}

bool Listening::awaits_plan() const { return hearing_ && hearing_->awaits_plan(); }

void Listening::on_packet(fabric::Packet&& packet) {
  const std::int32_t ahead = last_announced_ ? lead_of(packet.label, *last_announced_) : 1;
  const bool announces = Announcement::wants(packet);
  if (ahead > 0 && announces) {
    begin_hearing(packet.label);
  } else if (ahead < 0 ||
             (ahead == 0 && !(hearing_ && hearing_->label().check == packet.label.check))) {
    return;
  }
  if (announces) return hearing_->announcement().on_packet(std::move(packet));
  if (ahead == 0 && hearing_->is_planned()) return hearing_->on_packet(std::move(packet));
  // With only its header left it counts as lost, and will be asked for again.
  if (!early_bytes_.take(packet.payload.size)) packet.payload = {};
  early_.push_back(std::move(packet));
}

// The parent is done with the last call. If the calls matched, it has committed that.
void Listening::begin_hearing(const fabric::Label& label) {
  if (hearing_) hearing_->prepared() ? keep_result() : drop_call();
  fabric::Label own = label_of(CommunicatorId::world, label.sequence, label.check);
  own.opcode = label.opcode & ~kOpcodeBits;
  last_announced_ = own;
  hearing_ = std::make_unique<Hearing>(context_, view(), own);
}

bool Listening::advance_hearing() {
  if (!hearing_->has_begun()) {
    const bool more = hearing_->announcement().run();
    std::optional<AnnouncedCall> call = hearing_->announcement().call();
    if (!call) return more;
    begin_call(std::move(*call));
  }
  if (hearing_->awaits_plan()) {
    if (!hearing_->begin_if_planned()) return false;
    early_bytes_.give_back();
    for (fabric::Packet& packet : std::exchange(early_, {})) on_packet(std::move(packet));
  }
  const bool more = hearing_->advance();
  if (hearing_->committed()) keep_result();
  return more;
}

void Listening::begin_call(AnnouncedCall announced) {
  CollectiveArgs& call = announced.call;
  if (begun_under_ && begun_under_->first != position_of(call)) begun_under_.reset();
  if (!begun_under_) open_.reset();
  const std::optional<Entrusted>& entrusted = context_.heard.entrusted();
  if (call.recorded && entrusted && entrusted->save <= call.recorded->base)
    context_.heard.drop_entrusted();
  if (call.recorded) context_.heard.drop_before(call.recorded->base);
  // Images follow a save that is confirmed. Their home has no room for the old record beside them.
  if (!call.deliveries.empty()) context_.heard.free_before(position_of(call));
  if (!open_) {
    call.output = HeardResult::kAddress;
    std::shared_ptr<HeardResult> result =
        context_.heard.open(result_bytes(call, *view().rank_map, context_.config.node));
    open_ = {std::move(call), std::move(result)};
  }
  if (!begun_under_) return hearing_->begin(*open_, nullptr, announced.earlier_plans);
  Resumption resumption{world_on(begun_under_->second), std::move(open_->suspended)};
  hearing_->begin(*open_, &resumption, announced.earlier_plans);
}

void Listening::keep_result() {
  hearing_.reset();
  kept_below_ = open_.value().call.sequence + 1;
  if (open_->call.deliveries.empty()) {
    context_.heard.keep(position_of(open_->call), std::move(open_->result));
  } else {
    context_.heard.keep_images(open_->call.sequence, std::move(open_->result),
                               open_->call.entrusts);
  }
  drop_call();
}

void Listening::drop_call() {
  hearing_.reset();
  open_.reset();
  begun_under_.reset();
}

void Listening::drop_early_packets() {
  early_.clear();
  early_bytes_.give_back();
  last_announced_.reset();
}

bool Listening::is_successor() const {
  const bool is_prepared = hearing_ && hearing_->prepared() && open_.value().call.entrusts;
  return is_prepared ? open_->call.entrusts->successor == context_.config.node
                     : context_.heard.entrusted().has_value();
}

std::optional<Sequence> Listening::report() const {
  if (!listens_) return std::nullopt;
  return hearing_ && hearing_->prepared() ? open_.value().call.sequence + 1 : kept_below_;
}

void Listening::install(const membership::Decision& decision, const Map& map,
                        const CommProgress* verdict) {
  if (!map.holders().has_spares()) return;
  context_.rooms_of_listeners.clear();
  const Sequence next = verdict != nullptr ? verdict->next + (verdict->all_prepared ? 1 : 0) : 0;
  const bool is_in_batch = verdict != nullptr && verdict->next == next && verdict->batch;
  const CallPosition undecided{next, is_in_batch ? verdict->batch->fenced : 0};
  if (hearing_ && hearing_->prepared() && position_of(open_.value().call) < undecided)
    keep_result();

  const std::vector<NodeId> before = std::exchange(listeners_, plan::listeners_on(map));
  const auto is_listener = [this](NodeId node) {
    return std::ranges::binary_search(listeners_, node);
  };
  context_.keeps_listeners = before == listeners_ && decision.takers.empty() &&
                             std::ranges::none_of(decision.admitted, is_listener);
  const std::optional<CallPosition> begun = open_heard_call(verdict);
  if (listens_ && context_.keeps_listeners && begun) {
    if (!begun_under_ || begun_under_->first != begun) begun_under_.emplace(*begun, map_.value());
    if (hearing_ && hearing_->has_begun()) open_.value().suspended = std::move(*hearing_).suspend();
    hearing_.reset();
    if (open_ && position_of(open_->call) != begun) open_.reset();
  } else {
    drop_call();
  }
  drop_early_packets();
  if (map_ != map) view_.reset();

  const bool listened = std::exchange(listens_, is_listener(context_.config.node));
  map_ = listens_ ? std::optional(map) : std::nullopt;
  if (listens_ && !listened) context_.heard.start_at(undecided.second > 0 ? next + 1 : next);
  if (!listens_ && !map.holders().home_held_by(context_.config.node)) context_.heard.forget();
}

void Listening::begin_era() {
  if (!listens_) return;
  drop_call();
  context_.heard.forget();
  context_.heard.start_at(first_number_of(context_.era));
}

void Listening::evict() {
  drop_call();
  drop_early_packets();
  context_.heard.forget();
  listeners_.clear();
  listens_ = false;
  kept_below_ = 0;
}

}  // namespace gridcast::engine
