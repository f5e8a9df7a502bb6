#include <fmt/format.h>

#include <ostream>

#include "client/state.hpp"

namespace gridcast {
namespace {

// "rank 530 at (16,18)", or "ranks 3 at (0,3), 4 at (0,4) and 30 more".
std::string name_ranks(const std::vector<Rank>& ranks, const client::CommIdentity& communicator) {
  constexpr std::size_t kNamed = 4;
  std::string text = ranks.size() == 1 ? "rank" : "ranks";
  for (std::size_t i = 0; i < std::min(ranks.size(), kNamed); ++i) {
    const Position at = communicator.position(ranks[i]);
    text += fmt::format("{} {} at ({},{})", i == 0 ? "" : ",", ranks[i], at.row, at.column);
  }
  return ranks.size() > kNamed ? fmt::format("{} and {} more", text, ranks.size() - kNamed) : text;
}

std::string explain(const client::OutcomeData& report) {
  const auto named = [&](const std::vector<Rank>& ranks) {
    return name_ranks(ranks, *report.identity);
  };
  switch (report.error) {
    case Error::none:
      if (report.is_provisional()) return "has a provisional result";
      return fmt::format("succeeded on {} ranks", report.members->size());
    case Error::membership_changed:
      return fmt::format("failed: {}{}{}", report.left.empty() ? "" : named(report.left) + " left",
                         report.left.empty() || report.came.empty() ? "" : "; ",
                         report.came.empty() ? "" : named(report.came) + " came");
    case Error::root_gone:
      if (report.place)
        return fmt::format("failed: the root of one of its calls, {}, is gone",
                           named(report.culprits));
      return fmt::format("failed: its root, {}, is gone", named({report.root}));
    case Error::mismatch:
      if (report.culprits.empty()) return "failed: " + report.reason;
      // Without a majority, nothing says which call was the one that was meant.
      if (2 * report.culprits.size() >= report.members->size())
        return "failed: the ranks made different calls: " + report.reason;
      return fmt::format("failed: {} made a different call: {}", named(report.culprits),
                         report.reason);
    case Error::deadline_missed:
      if (!report.reason.empty()) return "failed: the deadline passed: " + report.reason;
      if (report.culprits.empty())
        return "failed: all had called in good time, but the deadline passed";
      return fmt::format("failed: the deadline passed before {} called", named(report.culprits));
    case Error::refused:
      return fmt::format("failed: it was refused on {}{}: {}", named(report.culprits),
                         report.culprits.size() > 1 ? "; on the first" : "", report.reason);
    case Error::restore_needed:
      if (!report.left.empty())
        return fmt::format("saved, and {} moved: all must restore() on the world",
                           named(report.left));
      return "failed: a rank has lost its state, so all must restore() on the world";
    case Error::no_checkpoint:
      return "failed: no rank holds a checkpoint";
    case Error::stopped:
      return "failed: the job has stopped at a checkpoint, and the same command resumes it";
    case Error::state_lost:
      return fmt::format(
          "failed: the checkpoint of {} was lost together with its copy, and is on no disk",
          named(report.culprits));
    case Error::moved:
      return "has no outcome here: this rank has moved to another node, so this process should end";
    case Error::evicted:
      return "has no outcome here: this node is no longer in the map; rejoin() or exit";
    case Error::isolated:
      break;
  }
  return "has no outcome here: this node was too long without a majority; rejoin() or exit";
}

std::string explain_message(const client::OutcomeData& report) {
  if (report.error == Error::none) return fmt::format("succeeded, with {} bytes", report.bytes);
  if (report.error == Error::refused) return "was refused: " + report.reason;
  return report.error == Error::mismatch ? "failed: " + report.reason : explain(report);
}

// It takes no memory from the heap, and outlasts exit().
const client::OutcomeData& success_of_no_call() {
  static const union Lasting {
    Lasting() : parts() {
      parts.report.members = {client::MemberList(), &parts.members};
      parts.report.collective = Collective::barrier;
    }
    ~Lasting() {}  // NOLINT(modernize-use-equals-default): that would be deleted.
    struct {
      std::vector<Rank> members;
      client::OutcomeData report;
    } parts;
  } lasting;
  return lasting.parts.report;
}

}  // namespace

Outcome::Outcome() : report_(std::shared_ptr<void>(), &success_of_no_call()) {}

Error Outcome::error() const {
  report_->note_look();
  return peek();
}

Error Outcome::peek() const {
  report_->news.tell();
  return report_->error;
}

Sequence Outcome::sequence() const { return report_->sequence; }
Collective Outcome::collective() const { return report_->collective; }
const std::vector<Rank>& Outcome::members() const { return *report_->members; }
const std::vector<Rank>& Outcome::left() const { return report_->left; }
const std::vector<Rank>& Outcome::came() const { return report_->came; }
const std::vector<Rank>& Outcome::culprits() const { return report_->culprits; }
const std::string& Outcome::reason() const { return report_->reason; }
bool Outcome::provisional() const { return report_->is_provisional(); }
bool Outcome::saved() const { return report_->saved; }
const std::string& Outcome::algorithm() const { return report_->algorithm; }
Rank Outcome::peer() const { return report_->peer; }
Tag Outcome::tag() const { return report_->tag; }
std::size_t Outcome::bytes() const { return report_->bytes; }
std::uint64_t Outcome::note() const { return report_->note; }

std::string client::name_of_call(const OutcomeData& report) {
  if (!is_message(report.collective)) return fmt::format("collective {}", report.sequence);
  if (report.collective == Collective::send) return fmt::format("the send to rank {}", report.peer);
  return report.peer == any_rank ? "the receive from any rank"
                                 : fmt::format("the receive from rank {}", report.peer);
}

std::string client::describe(const OutcomeData& report) {
  const CommIdentity& communicator = *report.identity;
  const bool is_world = communicator.id == engine::CommunicatorId::world;
  if (is_message(report.collective)) {
    return fmt::format("{}{} {}", name_of_call(report), is_world ? "" : " of " + communicator.name,
                       explain_message(report));
  }
  return fmt::format("collective {} ({}{}){} {}", report.sequence, name(report.collective),
                     report.is_provisional() ? " in a batch" : "",
                     is_world ? "" : " of " + communicator.name, explain(report));
}

std::string Outcome::message() const {
  report_->note_look();
  return report_->identity ? client::describe(*report_) : "no call has failed";
}

std::ostream& operator<<(std::ostream& out, const Outcome& outcome) {
  return out << outcome.message();
}

Outcome client::Access::outcome(std::shared_ptr<const OutcomeData> report) {
  Outcome outcome;
  outcome.report_ = std::move(report);
  return outcome;
}

}  // namespace gridcast
