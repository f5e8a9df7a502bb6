#include "launch/mpi/mpi_ranks.hpp"

#include <csignal>

#include "launch/host/mpi_attempt.hpp"
#include "launch/mpi/rank_notes.hpp"
#include "launch/mpi/variables.hpp"

namespace gridcast::launch {
namespace {

// Of a rank that was asked to stop. A job with no stop signal need not save then, so SIGTERM may
// end its ranks, and some may see the others go first.
bool is_unsaved(const Exit& exit, const JobSpec& job) {
  const int status = exit.status();
  if (status == 0 || status == bootstrap::StopOrder::kSaved) return false;
  return given_settings(job).stop_signal != 0 ||
         (status != Exit{.signal = SIGTERM}.status() && status != MpiAttempt::kLostANode);
}

}  // namespace

MpiRanks::MpiRanks(asio::io_context& io, const JobSpec& job, const JobLayout& layout,
                   std::filesystem::path folder, std::function<void(std::string)> publish)
    : io_(io),
      job_(job),
      layout_(layout),
      mailbox_(std::move(folder)),
      fences_(job.ranks().size(), std::move(publish)),
      variables_(mpi_variables(job.mpi)) {}

void MpiRanks::seat(const Holders::Moves& seats, RunId run) {
  const Holders& first = job_.map.holders();
  const RankTable table(job_.map.shape(), job_.ranks_per_node,
                        seats.empty() ? first : Holders(first.spares(), seats));
  for (const ProcessNumber process : layout_.ranks) {
    const std::optional<Rank> rank = table.rank_of(table.process(process));
    if (!rank) continue;
    ranks_.push_back(unstarted_[process] = *rank);
    nodes_with_ranks_.insert(table.process(process).node);
  }
  if (ranks_.empty()) return;
  std::ranges::sort(ranks_);
  if (first.has_spares()) mailbox_.leave_number(kNoteOfSpares, 1);
  const auto serve = job_.mpi == MpiHost::openmpi ? serve_pmix : serve_pmi;
  server_ = serve(
      {io_, fences_, mailbox_.place_of(""), "gridcast-" + run_text(run), table.size(), ranks_});
}

Rank MpiRanks::adapt(CommandLine& command, ProcessNumber process) {
  const auto seat = unstarted_.extract(process);
  if (!seat) {
    command.file = own_command();
    command.arguments = {"gridcast", "spare"};
    command.open_file = -1;
    return ProcessInfo::kNoRank;
  }
  const Rank rank = seat.mapped();
  command.without = variables_of_other_starters();
  for (const auto& [name, value] : variables_) command.variables[name] = value;
  // For the provider, since the launcher has given `programs-differ` to all, for the spares' sake.
  command.variables["GRIDCAST_MPI_PROGRAMS_DIFFER"] = layout_.programs_differ ? "true" : "false";
  if (job_.mpi == MpiHost::openmpi) {  // For scripts that were written for its mpirun.
    command.variables["OMPI_COMM_WORLD_RANK"] = std::to_string(rank);
    command.variables["OMPI_COMM_WORLD_SIZE"] = std::to_string(job_.ranks().size());
    command.variables["OMPI_COMM_WORLD_LOCAL_RANK"] =
        std::to_string(std::ranges::lower_bound(ranks_, rank) - ranks_.begin());
    command.variables["OMPI_COMM_WORLD_LOCAL_SIZE"] = std::to_string(ranks_.size());
  }
  server_->introduce(rank, command);
  return rank;
}

void MpiRanks::check_end_with(std::string command, std::uint64_t run) {
  check_of_end_ = std::move(command);
  named_run_ = run;
}

std::optional<int> MpiRanks::begin_check(const ProcessInfo& process, const Exit& exit) {
  if (process.rank != 0 || exit.status() != 0 || check_of_end_.empty()) return std::nullopt;
  // The model may have saved and stopped, as it was asked to.
  if (mailbox_.read(bootstrap::Mailbox::kStopAtCheckpoint)) return std::nullopt;
  return check_.emplace(io_, check_of_end_, named_run_).group();
}

bool MpiRanks::has_checked(bool is_job_ending) {
  if (check_) checked_ = check_->collect_exit();
  if (checked_ || is_job_ending) check_.reset();
  return !check_;
}

void MpiRanks::judge(const ProcessInfo& process, Exit& exit, bool is_job_ending) const {
  using Kind = bootstrap::StopOrder::Kind;
  const bool is_unconfirmed = process.rank == 0 && exit.status() == 0 && !check_of_end_.empty() &&
                              (!checked_ || checked_->status() != 0);
  if (is_unconfirmed && is_job_ending) exit.expected = true;
  if (process.rank == ProcessInfo::kNoRank) return;
  // A scheduler's warning may have reached the rank before the launcher has passed it on.
  const bool is_asked_to_stop = mailbox_.read(bootstrap::Mailbox::kStopAtCheckpoint).has_value();
  if ((is_job_ending || is_asked_to_stop) && is_unsaved(exit, job_) &&
      !mailbox_.read_number(kNoteOfUnsavedEnd)) {
    mailbox_.leave_number(kNoteOfUnsavedEnd, exit.status());
  }
  if (is_job_ending) return;
  if (is_asked_to_stop) {
    exit.expected = true;
    return void(mailbox_.order_stop(MpiAttempt::stop_by_signal()));
  }
  std::string how = exit.describe();
  const auto stage =
      static_cast<MpiStage>(mailbox_.read_number(note_of_mpi_stage(process.rank)).value_or(0));
  // MPICH tells its server only in an exit handler, which may have run before the program's.
  const bool has_left = mailbox_.read(bootstrap::Mailbox::left(process.number)).has_value();
  if (exit.status() == 0 && stage != MpiStage::finalized && !has_left) {
    exit.code = 1;
    // A program of another MPI would have run as a job of one rank.
    how = stage == MpiStage::initialized
              ? "exited without calling MPI_Finalize"
              : fmt::format("exited without calling {}'s MPI_Init", name_of(job_.mpi));
  } else if (is_unconfirmed) {
    exit.code = 1;
    how = "exited with code 0, but the model has not made its last step";
  }
  if (exit.status() == 0) return;
  const bool was_killed = exit.status() == Exit{.signal = SIGKILL}.status();
  mailbox_.order_stop(
      {exit.status(), process.name() + ' ' + how, 0, was_killed ? Kind::mishap : Kind::failure});
}

}  // namespace gridcast::launch
