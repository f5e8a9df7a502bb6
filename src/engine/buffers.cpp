#include "engine/buffers.hpp"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "base/block_checksum.hpp"
#include "base/invariant.hpp"
#include "engine/heard_results.hpp"
#include "engine/input_copy.hpp"
#include "engine/message_layout.hpp"
#include "engine/problem.hpp"
#include "engine/roles.hpp"

namespace gridcast::engine {
namespace {

using plan::Range;

Role role_in(Collective collective, const LocalCall& call) {
  if (call.rank == Buffers::kListener) return {.output = Holds::all};
  Role role = role_of(collective, call.rank == call.issue->root);
  if (call.issue->shares_result) role.output = call.slot == 0 ? Holds::all : Holds::nothing;
  return role;
}

// Calls visit(extent's slot, address, part of the range) for each piece that the mapping covers.
template <class Mapping, class Visit>
void for_each_piece(const Mapping& mapping, Range range, Visit visit) {
  auto extent = std::ranges::partition_point(
      mapping, [&](const auto& before) { return before.range.end() <= range.offset; });
  for (; extent != mapping.end() && extent->range.offset < range.end(); ++extent) {
    const std::size_t begin = std::max(range.offset, extent->range.offset);
    const std::size_t end = std::min(range.end(), extent->range.end());
    visit(extent->slot, extent->address + (begin - extent->range.offset),
          Range{begin, end - begin});
  }
}

template <class Mapping>
void extend(Mapping& mapping, const typename Mapping::value_type& more) {
  if (more.range.size == 0) return;
  if (!mapping.empty() && mapping.back().slot == more.slot &&
      mapping.back().range.end() == more.range.offset &&
      mapping.back().address + mapping.back().range.size == more.address) {
    mapping.back().range.size += more.range.size;
  } else {
    mapping.push_back(more);
  }
}

}  // namespace

Buffers::Buffers(const RankMap& rank_map, std::span<const LocalCall> calls, Memory& memory)
    : memory_(memory), first_(calls.front()) {
  note_calls(calls);
  const Collective collective = first_.issue->collective;
  if (has_blocks(collective) || collective == Collective::split) {
    map_blocks(rank_map, calls);
  } else {
    problem_ = std::make_shared<plan::Problem>(problem_of(*first_.issue, rank_map));
    map_vectors(calls);
  }
  measure_output();
}

Buffers::Buffers(const MessageLayout& layout, std::shared_ptr<const plan::Trades> trades,
                 std::span<const LocalCall> calls, Host& host)
    : memory_(host.memory()),
      first_(calls.front()),
      problem_(std::make_shared<plan::Problem>(
          problem_of(*first_.issue, std::move(trades), calls.size()))),
      work_(host) {
  note_calls(calls);
  const auto map = [&](Mapping& mapping, const std::vector<MessageLayout::Part>& parts) {
    mapping.reserve(parts.size());
    Range range;
    for (const MessageLayout::Part& part : parts) {
      work_->step();
      range = {range.end(), part.elements * first_.issue->element};
      extend(mapping, {range, part.slot, part.address});
    }
  };
  map(inputs_.emplace_back(), layout.sends);
  map(outputs_.emplace_back(), layout.receives);
  measure_output();
}

Buffers::Buffers(const LocalCall& call, std::shared_ptr<const plan::Trades> trades, NodeId listener,
                 HeardResult& result)
    : memory_(result), first_(call) {
  plan::Problem problem = problem_of(*call.issue, std::move(trades), 1);
  problem.listeners = {listener};
  problem_ = std::make_shared<plan::Problem>(std::move(problem));
  extend(outputs_.emplace_back(), {{0, result.size()}, call.slot, HeardResult::kAddress});
  measure_output();
}

Buffers::Buffers(const LocalCall& call, Memory& memory) : memory_(memory), first_(call) {
  note_calls({&call, 1});
  const Envelope& body = call.issue->body.value();
  const bool sends = body.kind == Envelope::Kind::offer;
  (sends ? inputs_ : outputs_)
      .push_back({{{0, body.size}, call.slot, sends ? call.issue->input : call.issue->output}});
  measure_output();
}

Buffers::Buffers(std::span<std::byte> bytes, LocalMemory& memory)
    : memory_(memory),
      inputs_{{Extent{{0, bytes.size()}, 0, reinterpret_cast<Address>(bytes.data())}}},
      outputs_(inputs_) {}

Buffers::~Buffers() {
  if (!work_) return;
  for (std::vector<Mapping>* mappings : {&inputs_, &outputs_}) {
    if (!mappings->empty()) work_->let_go_of(*mappings, mappings->front().capacity());
  }
}

void Buffers::note_calls(std::span<const LocalCall> calls) {
  for (const auto& [slot, rank, call] : calls) {
    if (call->input_copy != nullptr) input_copies_.emplace_back(slot, call->input_copy);
    if (call->loan != 0 && staged_calls_.empty()) staged_calls_.assign(calls.begin(), calls.end());
  }
}

void Buffers::measure_output() {
  if (outputs_.empty()) return;
  for (const Extent& extent : outputs_.front()) output_size_ += extent.range.size;
}

void Buffers::map_vectors(std::span<const LocalCall> calls) {
  const Range all{0, problem_->bytes};
  inputs_.reserve(calls.size());
  outputs_.reserve(calls.size());
  for (const auto& [slot, rank, call] : calls) {
    const Role role = role_in(call->collective, {slot, rank, call});
    if (role.input != Holds::nothing) inputs_.push_back({{all, slot, call->input}});
    if (role.output != Holds::nothing) outputs_.push_back({{all, slot, call->output}});
  }
}

void Buffers::map_blocks(const RankMap& rank_map, std::span<const LocalCall> calls) {
  const std::shared_ptr<const CallLayout> layout = layout_of(*first_.issue, rank_map);
  problem_ = layout->problem;
  const std::vector<std::size_t>& offsets = layout->offsets;
  const std::vector<std::size_t>& places = layout->places;
  const auto size_of = [&](Rank rank) { return offsets[rank + 1] - offsets[rank]; };

  const auto add = [&](std::vector<Mapping>& mappings, Holds holds, const LocalCall& call,
                       Address address) {
    if (holds == Holds::own_block) {
      if (mappings.empty()) mappings.emplace_back();
      extend(mappings[0], {{places[call.rank], size_of(call.rank)}, call.slot, address});
    } else if (holds == Holds::all) {
      Mapping& mapping = mappings.emplace_back();
      for (const Rank rank : rank_map.by_node) {
        extend(mapping, {{places[rank], size_of(rank)}, call.slot, address + offsets[rank]});
      }
    }
  };
  const bool clears_gaps =
      std::ranges::all_of(calls, [](const LocalCall& call) { return call.issue->clears_gaps; });
  for (const LocalCall& call : calls) {
    const Role role = role_in(problem_->collective, call);
    add(inputs_, role.input, call, call.issue->input);
    add(outputs_, role.output, call, call.issue->output);
    if (!clears_gaps || role.output == Holds::nothing) continue;
    for (Rank rank = 0; rank + 1 < std::ssize(offsets); ++rank) {
      if (!rank_map.map.live(rank_map.node_of(rank)))
        gaps_.push_back({call.slot, call.issue->output + offsets[rank], 0, size_of(rank)});
    }
  }
  if (staged_calls_.empty()) clear_gaps();
}

void Buffers::clear_gaps() {
  for (const RankBytes& gap : std::exchange(gaps_, {})) {
    if (!staging_) memory_.zero(gap.slot, gap.address, gap.size);
    for (std::size_t at = 0; staging_ && at < gap.size; at += kZeros.size()) {
      const RankBytes piece{gap.slot, gap.address + at, 0, std::min(kZeros.size(), gap.size - at)};
      staging_->deliver({&piece, 1}, Payload::view(std::span(kZeros).first(piece.size)));
    }
  }
}

void Buffers::before_access(Slot slot, Address address, std::size_t size) {
  if (work_) work_->step();
  for (const auto& [owner, copy] : input_copies_) {
    if (owner == slot) copy->before_access(address, size);
  }
}

Payload Buffers::read(const Mapping& mapping, Range range) {
  boost::container::small_vector<Payload, 16> parts;
  std::size_t found = 0;
  for_each_piece(mapping, range, [&](Slot slot, Address address, Range piece) {
    before_access(slot, address, piece.size);
    parts.push_back(memory_.read(slot, address, piece.size));
    found += piece.size;
  });
  GRIDCAST_ASSERT(found == range.size);
  return join({parts.data(), parts.size()});
}

Payload Buffers::read_input(Range range) {
  if (heard_input_) return heard_input_->read(0, HeardResult::kAddress + range.offset, range.size);
  GRIDCAST_ASSERT(!inputs_.empty());
  Payload value = read(inputs_.front(), range);
  for (std::size_t i = 1; i < inputs_.size(); ++i) {
    value = combine(std::move(value), read(inputs_[i], range));
  }
  return value;
}

// A later step may overwrite these bytes while they are still queued, so they are copied. The root
// of a broadcast may have no output but its input.
Payload Buffers::read_output(Range range) {
  return outputs_.empty() ? read_input(range)
                          : read(outputs_[readable_output_.value()], range).owned();
}

void Buffers::write_output(std::size_t offset, const Payload& payload) {
  if (staging_) {
    const Pieces pieces = pieces_of(outputs_, {offset, payload.size});
    return staging_->deliver({pieces.data(), pieces.size()}, payload);
  }
  for (const Mapping& mapping : outputs_) {
    for_each_piece(mapping, {offset, payload.size}, [&](Slot slot, Address address, Range piece) {
      before_access(slot, address, piece.size);
      memory_.write(slot, address, payload.slice(piece.offset - offset, piece.size), output_size_);
    });
  }
}

Payload Buffers::decode_to_output(const Payload& coded, Range range) {
  if (staging_ || outputs_.size() != 1) return {};
  const Pieces pieces = pieces_of(outputs_, range);
  if (pieces.size() != 1 || pieces.front().size != range.size) return {};
  return memory_.decode_to_output(coded, pieces.front(), output_size_);
}

Payload Buffers::combine(Payload left, Payload right) {
  return memory_.combine(first_.slot, *first_.issue, std::move(left), std::move(right));
}

bool Buffers::runs_custom_operation(const plan::Step& step) const {
  return first_.issue != nullptr && first_.issue->op == Op::custom &&
         (step.sources.size() > 1 || (step.sources.front() == plan::kInput && inputs_.size() > 1));
}

std::vector<Payload> Buffers::read_each_input(Range range) {
  std::vector<Payload> inputs;
  inputs.reserve(inputs_.size());
  for (const Mapping& mapping : inputs_) inputs.push_back(read(mapping, range));
  return inputs;
}

Combined Buffers::start_combining(const Operands& operands) {
  return memory_.start_combining(first_.slot, *first_.issue, operands);
}

Payload Buffers::join(std::span<const Payload> parts) {
  return parts.size() == 1 ? parts.front() : memory_.join(parts);
}

bool Buffers::open_staging() {
  if (staged_calls_.empty()) return false;
  const auto is_in_reach = [&](const Mapping& mapping) {
    return std::ranges::none_of(mapping, [&](const Extent& part) { return is_staged(part.slot); });
  };
  const auto found = std::ranges::find_if(outputs_, is_in_reach);
  readable_output_.reset();
  if (found != outputs_.end()) readable_output_ = found - outputs_.begin();
  const bool combines = inputs_.size() > 1 && first_.issue->op != Op::custom;
  staging_ = memory_.open_staging(staged_calls_, combines, output_size_);
  GRIDCAST_ASSERT(staging_);
  clear_gaps();
  return true;
}

bool Buffers::is_staged(Slot slot) const {
  return std::ranges::find(staged_calls_, slot, &LocalCall::slot)->issue->loan != 0;
}

Buffers::Pieces Buffers::pieces_of(std::span<const Mapping> mappings, Range range) {
  Pieces pieces;
  pieces.reserve(mappings.size());
  for (const Mapping& mapping : mappings) {
    for_each_piece(mapping, range, [&](Slot slot, Address address, Range piece) {
      before_access(slot, address, piece.size);
      pieces.push_back({slot, address, piece.offset - range.offset, piece.size});
    });
  }
  return pieces;
}

Combined Buffers::fetch(std::span<const Mapping> mappings, Range range, Staging::Source source) {
  const Pieces pieces = pieces_of(mappings, range);
  if (pieces.size() == 1 && source == Staging::Source::input && !is_staged(pieces[0].slot))
    return std::make_shared<std::optional<Payload>>(read(mappings.front(), range));
  return staging_->fetch({pieces.data(), pieces.size()}, range.size, source);
}

std::size_t Buffers::fetches_of_input() const {
  return first_.issue->op == Op::custom ? inputs_.size() : 1;
}

std::vector<Combined> Buffers::fetch_input(Range range) {
  if (heard_input_) return {std::make_shared<std::optional<Payload>>(read_input(range))};
  if (fetches_of_input() == 1) return {fetch(inputs_, range, Staging::Source::input)};
  std::vector<Combined> each;
  each.reserve(inputs_.size());
  for (const Mapping& mapping : inputs_)
    each.push_back(fetch({&mapping, 1}, range, Staging::Source::input));
  return each;
}

Combined Buffers::fetch_output(Range range) {
  return outputs_.empty() ? fetch_input(range).front()
                          : fetch({outputs_.data(), 1}, range, Staging::Source::output);
}

std::optional<std::uint64_t> Buffers::checksum_of_input(Slot slot) {
  if (staging_) return staging_->checksum_of_input(slot);
  const auto is_of_slot = [slot](const Mapping& input) { return input.front().slot == slot; };
  const Mapping& input = *std::ranges::find_if(inputs_, is_of_slot);
  return base::BlockChecksum::of(read(input, input.front().range).bytes());
}

void Buffers::list_working_set(base::WorkingSet& set) const {
  constexpr std::size_t kMostListed = 4;  // Ranks.
  if (staging_) {
    staging_->list_working_set(set);
    set.add_items(outputs_);
    return;
  }
  for (const std::vector<Mapping>* mappings : {&inputs_, &outputs_}) {
    const auto listed = std::span(*mappings).first(std::min(mappings->size(), kMostListed));
    set.add_bytes(listed.data(), listed.size_bytes());
    for (const Mapping& mapping : listed) {
      if (!mapping.empty()) memory_.list_working_set(mapping.front().address, set);
    }
  }
}

}  // namespace gridcast::engine
