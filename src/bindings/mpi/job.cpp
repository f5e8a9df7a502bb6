#include "job.hpp"

#include <fmt/format.h>

#include <csignal>
#include <utility>

#include "host.hpp"
#include "twins.hpp"
#include "waiting.hpp"

namespace gridcast::mpi {
namespace {

enum class Leaver : std::uint8_t { calling_thread, standby_thread };

struct Job {
  explicit Job(const JoinOptions& options) : standby(options) {}

  bool is_running() const {
    return started.wait_for(std::chrono::seconds(0)) == std::future_status::ready &&
           failure.empty();
  }

  Standby standby;
  std::optional<RunningJob> running;
  std::string failure;  // Why it could not start.
  std::promise<void> starts;
  std::shared_future<void> started = starts.get_future();
  std::promise<Leaver> leaver;  // MPI_Finalize chooses.
  bool is_leaving = false;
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

// If one of the program's callbacks fails, Open MPI skips the one that chooses. It goes on to wait
// for the other ranks, which are waiting for this one to leave. Any thread may ask if it has.
Leaver await_leaver(Job& job) {
  using std::chrono_literals::operator""s;
  std::future<Leaver> chosen = job.leaver.get_future();
  for (int finalized = 0;
       kForOpenMpi && chosen.wait_for(finalized ? 0s : 1s) != std::future_status::ready;) {
    if (finalized != 0) {
      close_twins();
      return Leaver::standby_thread;
    }
    PMPI_Finalized(&finalized);
  }
  return chosen.get();
}

// This thread may not use MPI, so it leaves a failure to the calls that need the nodes.
void run_standby_thread(Job& job) noexcept {
  try {
    job.running = join_when_woken(job.standby);
  } catch (const JoinError& error) {
    job.failure = fmt::format("the nodes could not start: {}", error.what());
    fmt::print(stderr, "gridcast: {}\n", job.failure);
    job.starts.set_value();
  }
  if (job.running) {
    job.starts.set_value();
    if (await_leaver(job) == Leaver::standby_thread) leave(job, Leaver::standby_thread);
  }
  job.standby_thread_ends.set_value();
}

// Whether its MPI_Finalize returns only once all ranks have called it.
bool host_waits_in_finalize() {
#ifdef OPEN_MPI
  const auto* is_asynchronous = static_cast<bool*>(dlsym(RTLD_DEFAULT, "ompi_async_mpi_finalize"));
  return is_asynchronous != nullptr && !*is_asynchronous;
#else
  return MPICH_NUMVERSION < 40100000;
#endif
}

void choose_leaver(Job& job, Leaver leaver) {
  job.is_leaving = true;
  job.leaver.set_value(leaver);
  if (leaver == Leaver::calling_thread) leave(job, leaver);
}

}  // namespace

void stand_by(JoinOptions options) {
  options.exchange = allgather_in_init;
  if (!host_waits_in_finalize()) private_world();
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
  if (!rule().split_node().empty()) throw Failed(rule().split_node());
  if (!the_job->is_running()) {
    the_job->standby.wake();
    await(the_job->started);
  }
  if (!the_job->failure.empty()) throw Failed(the_job->failure);
  return the_job->running.value();
}

const Communicator* gridcast_world() {
  return the_job != nullptr && the_job->is_running() ? &running_job().world : nullptr;
}

// Another rank may yet take its first call, which needs all nodes. So a rank without one stays on
// standby until all are in MPI_Finalize.
void begin_leaving() {
  if (the_job == nullptr) return;
  choose_leaver(*the_job, the_job->is_running() ? Leaver::calling_thread : Leaver::standby_thread);
  if (!host_waits_in_finalize()) GRIDCAST_HOST(Barrier)(private_world());
}

void finish_leaving() {
  if (the_job == nullptr) return;
  Job& job = *std::exchange(the_job, nullptr);
  if (!job.is_leaving) choose_leaver(job, Leaver::standby_thread);
  job.standby.cancel();
  // However long another rank is paused. A rank that ended before it had left would be a death.
  job.standby_thread_ends.get_future().wait();
}

}  // namespace gridcast::mpi
