#include "bench/rank/history_writer.hpp"

#include <fmt/format.h>

#include "history/line.hpp"

namespace gridcast::bench {

using history::list_text;

HistoryWriter::HistoryWriter(Rank world_rank, Epoch life, Write write)
    : who_(fmt::format("rank={} life={}", world_rank, static_cast<int>(life))),
      write_(std::move(write)) {}

std::string HistoryWriter::line(std::string_view kind, const workload::RankGroup& group,
                                const std::string& fields) const {
  const std::string name =
      group.over == workload::Over::all
          ? "world"
          : fmt::format("{}{}", workload::name_in(workload::kOverNames, group.over), group.line);
  return fmt::format("{} {} comm={} {}", kind, who_, name, fields);
}

void HistoryWriter::joined_with_spares(ProcessId process, const RankTable& ranks) {
  spares_ = fmt::format(" spares={}", ranks.holders().spares().size() * ranks.per_node());
  if (write_) write_(fmt::format("joined {} process={}\n", who_, ranks.number(process)));
}

void HistoryWriter::opened(const workload::RankGroup& group, const Communicator& communicator) {
  if (!write_) return;
  std::vector<Rank> roster = group.all_but({});
  for (Rank& rank : roster) rank = communicator.world_rank(rank);
  write_(line("opened", group,
              fmt::format("roster={} members={} next={} successes={}{}\n", list_text(roster),
                          list_text(communicator.members()), communicator.next_sequence(),
                          communicator.successes(), spares_)));
}

void HistoryWriter::called(const workload::RankGroup& group, Sequence sequence, const Call& call,
                           std::optional<std::size_t> place_in_batch) {
  if (!write_) return;
  const bool rooted =
      call.collective <= Collective::halo &&
      workload::WorkloadStep{.op = static_cast<workload::StepOp>(call.collective)}.rooted();
  write_(line("called", group,
              fmt::format("seq={}{} call={} args={}.{}{}\n", sequence,
                          place_in_batch ? fmt::format(" place={}", *place_in_batch) : "",
                          name(call.collective), static_cast<int>(call.type),
                          workload::reduce_name(call.op),
                          rooted ? fmt::format(" root={}", call.root) : "")));
}

std::size_t HistoryWriter::returned(const workload::RankGroup& group, const Outcome& outcome,
                                    std::optional<std::size_t> place_in_batch) {
  if (!write_) return 0;
  held_.push_back(line("returned", group,
                       fmt::format("seq={} error={} members={} left={} came={}", outcome.sequence(),
                                   name(outcome.error()), list_text(outcome.members()),
                                   list_text(outcome.left()), list_text(outcome.came()))));
  if (outcome.provisional()) held_.back() += fmt::format(" provisional={}", place_in_batch.value());
  return held_.size() - 1;
}

void HistoryWriter::judged(std::size_t place, const CallFixture::Verdict& verdict) {
  if (!write_) return;
  held_.at(place) += verdict.right ? " output=exact" : " output=other";
  if (verdict.shared_digest != 0) held_[place] += fmt::format(" bits={:x}", verdict.shared_digest);
}

void HistoryWriter::found_zeroed(std::size_t place, bool zeroed) {
  if (write_) held_.at(place) += zeroed ? " output=zeroed" : " output=other";
}

void HistoryWriter::flush() {
  if (!held_.empty()) write_(fmt::format("{}\n", fmt::join(std::exchange(held_, {}), "\n")));
}

void HistoryWriter::ended() {
  flush();
  if (write_) write_(fmt::format("ended {}\n", who_));
}

std::string struck_line(NodeId node, const RankTable& ranks) {
  return fmt::format("struck {}={}-{}\n", ranks.holders().has_spares() ? "processes" : "ranks",
                     ranks.number({node}), ranks.number({node, ranks.per_node() - 1}));
}

}  // namespace gridcast::bench
