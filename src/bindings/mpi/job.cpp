#include "job.hpp"

#include <fmt/format.h>

#include <csignal>
#include <utility>

#include "host.hpp"
#include "waiting.hpp"

namespace gridcast::mpi {
namespace {

enum class Leaver : std::uint8_t { calling_thread, standby_thread };

struct Job {
  explicit Job(const JoinOptions& options) : standby(options) {}

  bool is_running() const {
    return started.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
  }

  Standby standby;
  std::optional<RunningJob> running;
  std::promise<void> starts;
  std::shared_future<void> started = starts.get_future();
  std::promise<Leaver> leaver;  // MPI_Finalize chooses.
  std::promise<void> standby_thread_ends;
};

// Never destroyed: a rank that exits without MPI_Finalize must not wait for the others.
Job* the_job = nullptr;

std::optional<RunningJob> join_when_woken(Standby& standby) {
  std::optional<Communicator> world = standby.join_when_woken();
  if (!world) return std::nullopt;
  const Split copy = world->duplicate("mpi");
  if (!copy.outcome) throw JoinError(copy.outcome.message());
  return RunningJob{*world, copy.communicator.value()};
}

// The rank leaves whatever comes of the barrier. A failure is logged, since nobody looks at it.
//
// The host is served until all ranks are here, and not while they leave: MPICH over UCX's TCP hangs
// if one rank polls while another is already finalizing.
void leave(Job& job, Leaver leaver) {
  Communicator world = job.running.value().world;
  job.running.reset();
  const Call barrier{.collective = Collective::barrier, .signature = "Finalize"};
  (void)(leaver == Leaver::calling_thread ? outcome_of(world, barrier) : world.run(barrier));
}

// This thread may not call MPI, so it cannot reach an error handler.
void run_standby_thread(Job& job) try {
  job.running = join_when_woken(job.standby);
  if (job.running) {
    job.starts.set_value();
    if (job.leaver.get_future().get() == Leaver::standby_thread) leave(job, Leaver::standby_thread);
  }
  job.standby_thread_ends.set_value();
} catch (const std::exception& error) {
  fmt::print(stderr, "gridcast: {}\n", error.what());
  std::_Exit(kBadInput);
}

}  // namespace

void stand_by(JoinOptions options) {
  options.exchange = [](const std::string& mine) { return host_allgather(mine); };
  the_job = new Job(options);
  // The thread inherits this mask, and so takes none of the program's signals.
  sigset_t all;
  sigset_t before;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  std::thread(run_standby_thread, std::ref(*the_job)).detach();
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

RunningJob& running_job() {
  if (!the_job->is_running()) {
    the_job->standby.wake();
    await(the_job->started);
  }
  return the_job->running.value();
}

const Communicator* gridcast_world() {
  return the_job != nullptr && the_job->is_running() ? &running_job().world : nullptr;
}

// Another rank may yet take its first call, which needs all nodes. So a rank without one stays on
// standby during the host's MPI_Finalize, which in both hosts returns only once all have called it.
int finalize_with_host() {
  if (the_job == nullptr) return GRIDCAST_HOST(Finalize)();
  const Leaver leaver = the_job->is_running() ? Leaver::calling_thread : Leaver::standby_thread;
  Job& job = *std::exchange(the_job, nullptr);
  job.leaver.set_value(leaver);
  if (leaver == Leaver::calling_thread) leave(job, leaver);
  const int code = GRIDCAST_HOST(Finalize)();
  job.standby.cancel();
  // If a stranger woke it just now, it waits for nodes that will never start.
  job.standby_thread_ends.get_future().wait_for(std::chrono::seconds(1));
  return code;
}

}  // namespace gridcast::mpi
