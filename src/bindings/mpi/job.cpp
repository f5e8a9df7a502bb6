#include "job.hpp"

#include <fmt/format.h>

#include <csignal>
#include <utility>

#include "access.hpp"
#include "host.hpp"
#include "launcher_exchange.hpp"
#include "over_provider.hpp"
#include "step_watch.hpp"
#include "twins.hpp"
#include "waiting.hpp"

namespace gridcast::mpi {
namespace {

struct Job {
  bool is_running() const {
    return started.wait_for(std::chrono::seconds(0)) == std::future_status::ready &&
           failure.empty();
  }

  std::optional<Standby> standby;  // Unless the provider has joined.
  std::optional<RunningJob> running;
  std::string failure;  // Why it could not start.
  std::promise<void> starts;
  std::shared_future<void> started = starts.get_future();
  std::promise<void> may_leave;
  bool is_leaving = false;
  std::promise<void> standby_thread_ends;
  std::future<void> standby_thread_ended = standby_thread_ends.get_future();
};

// Never destroyed: a rank that exits without MPI_Finalize must not wait for the others.
Job* the_job = nullptr;

RunningJob job_of(Communicator& world) {
  const Split copy = client::DropInAccess::duplicate_aside(world, "mpi");
  end_attempt_after_a_loss(copy.outcome);
  if (!copy.outcome) throw JoinError(copy.outcome.message());
  return {world, copy.communicator.value()};
}

// If one of the program's callbacks fails, Open MPI skips ours, and may be built so that we do not
// hear of that. It goes on to wait for the other ranks, which are waiting for this one to leave.
// Any thread may ask if it has.
void await_finalize(Job& job) {
  using std::chrono_literals::operator""s;
  const std::future<void> told = job.may_leave.get_future();
  for (int finalized = 0; told.wait_for(finalized ? 0s : 1s) != std::future_status::ready;) {
    if (finalized != 0) return close_twins();
    if (kForOpenMpi) GRIDCAST_HOST(Finalized)(&finalized);
    compare_steps(job.running.value().world);
  }
}

// This thread may not use MPI, so it leaves a failure to the calls that need the nodes.
void run_standby_thread(Job& job) noexcept {
  try {
    std::optional<Communicator> world = job.standby ? job.standby->join_when_woken() : std::nullopt;
    if (world) job.running = job_of(*world);
  } catch (const JoinError& error) {
    job.failure = fmt::format("the nodes could not start: {}", error.what());
    fmt::print(stderr, "gridcast: {}\n", job.failure);
    job.starts.set_value();
  }
  if (job.running) {
    job.starts.set_value();
    await_finalize(job);
    // The rank leaves, which waits for all the others. Any call that needs it fails meanwhile, even
    // the first on a communicator that it has never opened.
    job.running.reset();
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

void let_standby_thread_leave(Job& job) {
  if (!std::exchange(job.is_leaving, true)) job.may_leave.set_value();
}

// The thread inherits this mask, and so takes none of the program's signals.
void start_standby_thread(std::unique_ptr<Job> job) {
  the_job = job.release();
  sigset_t all;
  sigset_t before;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  std::thread(run_standby_thread, std::ref(*the_job)).detach();
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

}  // namespace

void stand_by(JoinOptions options) {
  options.exchange = allgather_in_init;
  if (!host_waits_in_finalize() && !should_exchange_through_launcher()) private_world();
  auto job = std::make_unique<Job>();
  job->standby.emplace(options);
  start_standby_thread(std::move(job));
}

void share_node_of(Communicator& world) {
  auto job = std::make_unique<Job>();
  job->running = job_of(world);
  start_standby_thread(std::move(job));
  the_job->started.wait();
}

RunningJob& running_job() {
  if (!the_job->is_running()) {
    the_job->standby.value().wake();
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
  const bool is_running = the_job->is_running();
  let_standby_thread_leave(*the_job);
  if (should_exchange_through_launcher()) return meet_through_launcher();
  if (is_running) await(the_job->standby_thread_ended);
  if (provided_rank() != nullptr) return provided_rank()->finish(poll_host);
  if (!host_waits_in_finalize()) GRIDCAST_HOST(Barrier)(private_world());
}

void finish_leaving() {
  if (the_job == nullptr) return;
  Job& job = *std::exchange(the_job, nullptr);
  let_standby_thread_leave(job);
  if (job.standby) job.standby->cancel();
  // However long another rank is paused. A rank that ended before it had left would be a death.
  job.standby_thread_ended.wait();
}

}  // namespace gridcast::mpi
