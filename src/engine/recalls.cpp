#include "engine/recalls.hpp"

#include <fmt/format.h>

#include "engine/local_view.hpp"
#include "engine/message_layout.hpp"
#include "engine/problem.hpp"
#include "engine/roles.hpp"

namespace gridcast::engine {
namespace {

constexpr std::size_t kPieceBytes = 512 << 10;
constexpr std::size_t kPiecesAtOnce = 8;

std::vector<std::tuple<Rank, Rank, std::size_t>> own_messages(
    std::span<const MessageLayout::Part> parts, NodeId self) {
  std::vector<std::tuple<Rank, Rank, std::size_t>> messages;
  for (const MessageLayout::Part& part : parts) {
    if (part.peer == self) messages.emplace_back(part.from, part.to, part.elements);
  }
  return messages;
}

}  // namespace

bool Recalls::advance(const RankMap& world) {
  if (!context_.holds_world) context_.heard.forget();
  const auto is_empty = [](const auto& calls) { return calls.empty(); };
  if (is_stuck_ || std::ranges::any_of(calls_, is_empty)) return false;
  if (!answer_) {
    if (const std::optional<std::string> why = begin(world)) return give_up(*why);
    if (answer_) answer_->buffers.open_staging();
  }
  if (answer_) {
    bool has_more = give_some(*answer_);
    if (is_stuck_) return true;
    const bool has_given_all = answer_->left.size == 0 && answer_->fetched.empty();
    Staging* const staging = answer_->buffers.staging();
    if (staging != nullptr) has_more = staging->advance(has_given_all) || has_more;
    if (!has_given_all || (staging != nullptr && !staging->has_delivered_all())) return has_more;
    if (answer_->heard) context_.host.free_aside(std::move(answer_->heard));
    answer_.reset();
  }
  for (Slot slot = 0; slot < calls_.size(); ++slot) finish_first(slot, Error::none);
  return true;
}

std::optional<std::string> Recalls::begin(const RankMap& world) {
  const std::span<const Rank> ranks = world.ranks_on(context_.config.node);
  const CollectiveArgs& first = calls_.front().front();
  std::vector<LocalCall> calls;
  for (Slot slot = 0; slot < calls_.size(); ++slot) {
    const CollectiveArgs& call = calls_[slot].front();
    if (call.sequence != first.sequence || fingerprint(call) != fingerprint(first))
      return "its ranks' calls differ";
    calls.push_back({slot, ranks[slot], &call});
  }
  const Collective collective = first.collective;
  if (has_trades(collective)) return begin_trades(world, calls);
  if (first.count == 0 && first.counts.empty()) return std::nullopt;
  if (first.recorded && first.recorded->is_kept_by_ranks) return std::nullopt;

  Buffers buffers(world, calls, context_.host.memory());
  plan::Range range{0, buffers.problem().bytes};
  if (range.size == 0) return std::nullopt;
  const bool holds_root = std::ranges::count(ranks, first.root) > 0;
  std::shared_ptr<HeardResult> heard;
  if (collective == Collective::scatter || collective == Collective::gather) {
    if (!holds_root) return std::nullopt;
  } else {
    heard = context_.heard.take(position_of(first));
    if (!heard || heard->size() != range.size) return "it has not heard that result";
    if (collective == Collective::reduce && !holds_root) range = {};
  }
  if (has_blocks(collective) && collective != Collective::allgather) {
    const std::vector<std::size_t>& offsets = layout_of(first, world)->offsets;
    range = {offsets[ranks.front()], offsets[ranks.back() + 1] - offsets[ranks.front()]};
  }
  answer_.emplace(Answer{std::move(buffers), range, std::move(heard)});
  return std::nullopt;
}

// A node's trade with itself comes first, in both its input and its output.
std::optional<std::string> Recalls::begin_trades(const RankMap& world,
                                                 std::span<const LocalCall> calls) {
  MessageLayout layout(world, calls, context_.host);
  const auto messages = own_messages(layout.sends, layout.self);
  if (messages != own_messages(layout.receives, layout.self))
    return "its ranks disagree about their messages";
  plan::Range range;
  for (const auto& [from, to, elements] : messages)
    range.size += elements * calls.front().issue->element;
  if (range.size == 0) return std::nullopt;
  const auto trades = std::make_shared<const plan::Trades>(layout.own_trades());
  layout.interleave_own_trade(calls);
  answer_.emplace(Answer{Buffers(layout, trades, calls, context_.host), range});
  return std::nullopt;
}

// Returns whether it did anything.
bool Recalls::give_some(Answer& answer) {
  auto& [buffers, left, heard, fetched] = answer;
  Staging* const staging = buffers.staging();
  bool has_worked = false;
  while (left.size > 0 && fetched.size() < kPiecesAtOnce) {
    const plan::Range piece{left.offset, std::min(left.size, kPieceBytes)};
    left = {piece.end(), left.size - piece.size};
    if (!heard && staging != nullptr) {
      fetched.emplace_back(piece.offset, buffers.fetch_input(piece).front());
    } else {
      const std::optional<Payload> bytes =
          heard ? heard->recall(piece.offset, piece.size) : buffers.read_input(piece);
      if (!bytes) return give_up("the file that held its result is damaged, or cannot be read");
      fetched.emplace_back(piece.offset, std::make_shared<std::optional<Payload>>(bytes));
    }
    has_worked = true;
  }
  while (!fetched.empty() && (staging == nullptr || staging->has_room())) {
    const std::optional<Payload>& bytes = *fetched.front().second;
    if (!bytes) break;
    buffers.write_output(fetched.front().first, *bytes);
    fetched.pop_front();
    has_worked = true;
  }
  return has_worked;
}

bool Recalls::give_up(std::string_view why) {
  context_.wish_to_go_back =
      fmt::format("node {} cannot replay collective {}: {}", index(context_.config.node),
                  calls_.front().front().sequence, why);
  is_stuck_ = true;
  return true;
}

void Recalls::finish_first(Slot slot, Error error) {
  const Sequence sequence = calls_[slot].front().sequence;
  calls_[slot].pop_front();
  context_.host.notify(slot, Finished{CommunicatorId::world, sequence, error});
}

void Recalls::fail_all(Error error) {
  answer_.reset();
  is_stuck_ = false;
  for (Slot slot = 0; slot < calls_.size(); ++slot) {
    while (!calls_[slot].empty()) finish_first(slot, error);
  }
}

}  // namespace gridcast::engine
