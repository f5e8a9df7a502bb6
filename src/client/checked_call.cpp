#include "client/checked_call.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/exact_sum.hpp"
#include "client/signature.hpp"
#include "engine/roles.hpp"
#include "plan/program.hpp"

namespace gridcast::client {
namespace {

using engine::Holds;

template <class... Arguments>
[[noreturn]] void refuse(const Call& call, fmt::format_string<Arguments...> why,
                         Arguments&&... arguments) {
  throw std::invalid_argument(fmt::format("{}: {}", name(call.collective),
                                          fmt::format(why, std::forward<Arguments>(arguments)...)));
}

std::size_t element_size(const Call& call) {
  switch (call.type) {
    case Type::byte:
      return std::max<std::size_t>(call.element_size, 1);
    case Type::i32:
    case Type::u32:
    case Type::f32:
      return 4;
    case Type::i64:
    case Type::u64:
    case Type::f64:
    case Type::c64:
      return 8;
    case Type::c128:
      return 16;
  }
  refuse(call, "the type is none of gridcast::Type");
}

void check_reduction(const Call& call, std::size_t element) {
  if (call.op > Op::exact) refuse(call, "the operation is none of gridcast::Op");
  if (call.op == Op::custom && !call.combine) refuse(call, "Op::custom needs a function");
  if (call.op == Op::custom && has_unknown_operation(call)) {
    refuse(call, "an operation whose code was made at run time needs a signature");
  }
  if (call.op != Op::custom && call.type == Type::byte) {
    refuse(call, "built-in operations take floats and 32- or 64-bit integers; use custom()");
  }
  if (call.type >= Type::c64 && (call.op == Op::min || call.op == Op::max)) {
    refuse(call, "complex numbers have no min or max");
  }
  if (element > plan::kMaxPacketBytes) {
    refuse(call, "an element of {} bytes is over the limit of {}", element, plan::kMaxPacketBytes);
  }
}

void check_size(const Call& call, std::string_view buffer, std::size_t bytes, std::size_t element,
                std::size_t elements) {
  if (bytes % element != 0) {
    refuse(call, "the {}'s {} bytes are not whole elements of {}", buffer, bytes, element);
  }
  if (bytes / element != elements) {
    refuse(call, "the {} holds {} elements, and must hold {}", buffer, bytes / element, elements);
  }
}

// Elements in this rank's block, and in the whole vector.
struct Sizes {
  std::size_t own = 0;
  std::size_t all = 0;
};

Sizes size_blocks(const Call& call, const CommIdentity& communicator, std::size_t own_bytes,
                  engine::CollectiveArgs& issue) {
  const auto ranks = static_cast<std::size_t>(communicator.size);
  if (call.counts.empty()) {
    issue.count = own_bytes / issue.element;
    return {issue.count, issue.count * ranks};
  }
  if (call.counts.size() != ranks) {
    refuse(call, "{} counts were given for {} ranks", call.counts.size(), ranks);
  }
  const std::size_t most = PTRDIFF_MAX / issue.element;
  std::size_t all = 0;
  for (const std::size_t count : call.counts) {
    if (count > most - all) refuse(call, "the counts are too large");
    all += count;
  }
  if (std::ranges::count(call.counts, call.counts.front()) == communicator.size) {
    issue.count = call.counts.front();
  } else {
    issue.counts.assign(call.counts.begin(), call.counts.end());
  }
  return {call.counts[communicator.rank], all};
}

Sizes size_vector(std::size_t bytes, engine::CollectiveArgs& issue) {
  issue.count = bytes / issue.element;
  return {0, issue.count};
}

// Leaves out those with no elements, and returns how many elements the rest have.
std::size_t list_messages(const Call& call, std::span<const PeerCount> given, std::size_t element,
                          const CommIdentity& communicator, engine::Messages& list) {
  std::size_t all = 0;
  for (const auto& [peer, count] : given) {
    check_rank(peer, "peer", communicator);
    if (count > PTRDIFF_MAX / element - all) refuse(call, "the counts are too large");
    all += count;
    if (count > 0) list.push_back({peer, count});
  }
  return all;
}

std::vector<PeerCount> one_for_each_rank(const Call& call, Counts counts, int ranks) {
  if (std::ssize(counts) != ranks)
    refuse(call, "{} counts were given for {} ranks", counts.size(), ranks);
  std::vector<PeerCount> messages;
  for (const std::size_t count : counts)
    messages.push_back({static_cast<Rank>(messages.size()), count});
  return messages;
}

void check_messages(const Call& call, std::span<const PeerCount> sends,
                    std::span<const PeerCount> receives, const CommIdentity& communicator,
                    engine::CollectiveArgs& issue) {
  check_size(call, "input", call.input.size(), issue.element,
             list_messages(call, sends, issue.element, communicator, issue.sends));
  check_size(call, "output", call.output.size(), issue.element,
             list_messages(call, receives, issue.element, communicator, issue.receives));
}

void check_sides(const Call& call, const CommIdentity& communicator,
                 engine::CollectiveArgs& issue) {
  const std::size_t elements = call.input.size() / issue.element;
  if (elements % kDirections.size() != 0) refuse(call, "{} elements are not four sides", elements);
  if (!communicator.holds_whole_nodes)
    refuse(call, "{} holds only some of a node's ranks", communicator.name);
  check_size(call, "input", call.input.size(), issue.element, elements);
  check_size(call, "output", call.output.size(), issue.element, elements);
  issue.count = elements / kDirections.size();
}

void check_trades(const Call& call, const CommIdentity& communicator,
                  engine::CollectiveArgs& issue) {
  if (call.collective == Collective::halo) return check_sides(call, communicator, issue);
  if (call.collective == Collective::exchange) {
    issue.name = call.pattern_name;
    return check_messages(call, call.sends, call.receives, communicator, issue);
  }
  if (call.collective == Collective::alltoallv) {
    const std::vector<PeerCount> sends = one_for_each_rank(call, call.counts, communicator.size);
    return check_messages(call, sends,
                          one_for_each_rank(call, call.receive_counts, communicator.size),
                          communicator, issue);
  }
  if (!call.counts.empty()) refuse(call, "its blocks are even: use alltoallv for counts");
  const std::size_t elements = call.input.size() / issue.element;
  check_size(call, "input", call.input.size(), issue.element, elements);
  if (elements % communicator.size != 0)
    refuse(call, "{} elements are not {} equal blocks", elements, communicator.size);
  check_size(call, "output", call.output.size(), issue.element, elements);
  issue.count = elements / communicator.size;
}

// The node gets an allreduce of the sums' words.
void check_exact_sum(const Call& call, const CommIdentity& communicator,
                     engine::CollectiveArgs& issue) {
  constexpr std::size_t kMostTotals = 4096;  // Each has two stand-ins of 424 bytes.
  if (call.collective != Collective::allreduce || call.type != Type::f64)
    refuse(call, "an exact sum is an allreduce of 64-bit floats");
  if (communicator.size > base::ExactSum::kMostTerms)
    refuse(call, "an exact sum has at most {} ranks", base::ExactSum::kMostTerms);
  const std::size_t terms = call.input.size() / sizeof(double);
  const std::size_t totals = call.output.size() / sizeof(double);
  check_size(call, "input", call.input.size(), sizeof(double), terms);
  check_size(call, "output", call.output.size(), sizeof(double), totals);
  if (totals == 0 || totals > kMostTotals)
    refuse(call, "an exact sum gives 1 to {} totals, and the output holds {}", kMostTotals, totals);
  if (terms % totals != 0) refuse(call, "{} elements are not {} equal runs", terms, totals);
  issue.type = Type::i64;
  issue.count = totals * base::ExactSum::kWords;
}

bool is_for_a_call(Collective collective) {
  return collective <= Collective::halo || engine::has_trades(collective);
}

}  // namespace

void check_rank(Rank rank, std::string_view role, const CommIdentity& communicator) {
  if (rank >= 0 && rank < communicator.size) return;
  throw std::invalid_argument(fmt::format("{} {} is outside {}, whose ranks are 0 to {}", role,
                                          rank, communicator.name, communicator.size - 1));
}

CheckedCall check(const Call& call, const CommIdentity& communicator) {
  if (!call.refusal.empty()) throw std::invalid_argument(call.refusal);
  if (!is_for_a_call(call.collective)) {
    throw std::invalid_argument("a Call cannot split or leave: use Communicator::split()");
  }
  CheckedCall checked{
      .issue = {.collective = call.collective, .signature = hash_of_signature(call)}};
  if (call.collective == Collective::barrier) return checked;

  engine::CollectiveArgs& issue = checked.issue;
  issue.type = call.type;
  issue.element = element_size(call);
  if (engine::has_trades(call.collective)) {
    check_trades(call, communicator, issue);
    checked.input = call.input;
    checked.output = call.output;
    return checked;
  }
  if (engine::has_root(call.collective)) {
    check_rank(call.root, "root", communicator);
    issue.root = call.root;
  }
  if (engine::reduces(call.collective)) {
    check_reduction(call, issue.element);
    issue.op = call.op;
  }
  if (issue.op == Op::exact) {
    check_exact_sum(call, communicator, issue);
    checked.input = call.input;
    checked.output = call.output;
    return checked;
  }

  const engine::Role role = engine::role_of(call.collective, communicator.rank == issue.root);
  const Holds telling = engine::has_blocks(call.collective) ? Holds::own_block : Holds::all;
  const std::size_t bytes = role.input == telling ? call.input.size() : call.output.size();
  const Sizes sizes = telling == Holds::own_block ? size_blocks(call, communicator, bytes, issue)
                                                  : size_vector(bytes, issue);
  const auto elements = [&](Holds holds) { return holds == Holds::all ? sizes.all : sizes.own; };
  if (role.input != Holds::nothing) {
    check_size(call, "input", call.input.size(), issue.element, elements(role.input));
    checked.input = call.input;
  }
  if (role.output != Holds::nothing) {
    check_size(call, "output", call.output.size(), issue.element, elements(role.output));
    checked.output = call.output;
  }
  return checked;
}

engine::CollectiveArgs refusal(Collective collective, const std::exception& error) {
  const bool is_out_of_memory = dynamic_cast<const std::bad_alloc*>(&error) != nullptr;
  std::string reason = is_out_of_memory ? "out of memory" : error.what();
  if (reason.empty()) reason = "no reason was given";
  reason.resize(std::min(reason.size(), engine::kLongestReason));
  // Every rank prints it, in any language, and a cut could have split a UTF-8 character.
  std::ranges::replace_if(
      reason, [](char letter) { return letter < ' ' || letter > '~'; }, '?');
  // The node gives no outcome for a `leave`, or for what is no collective.
  const bool is_known = is_for_a_call(collective) || collective == Collective::split;
  return {.collective = is_known ? collective : Collective::barrier, .refusal = std::move(reason)};
}

CallBuffers refused_buffers(const Call& call, bool may_be_packed,
                            const CommIdentity& communicator) {
  // With no valid root, this rank may have been meant as it, and hold the only copy of the data.
  const bool root_is_unknown = call.root < 0 || call.root >= communicator.size;
  if (call.collective == Collective::broadcast && root_is_unknown) return {};
  const engine::Role role = engine::role_of(call.collective, communicator.rank == call.root);
  const bool has_input = role.input != Holds::nothing || root_is_unknown;
  return {has_input ? call.input : std::span<const std::byte>(),
          role.output != Holds::nothing && !may_be_packed ? call.output : std::span<std::byte>()};
}

}  // namespace gridcast::client
