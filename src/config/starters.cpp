#include "config/starters.hpp"

#include <fmt/format.h>
#include <sys/socket.h>

#include <algorithm>

#include "config/quantities.hpp"

namespace gridcast::config {
namespace {

std::string variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

long number_in(const char* name, int base = 10) {
  return std::strtol(variable(name).c_str(), nullptr, base);
}

// Open MPI 4 has only 16 random bits in its namespace, but also a random key for each job.
std::string open_mpi_job() {
  return variable("PMIX_NAMESPACE") + variable("OMPI_MCA_orte_precondition_transports");
}

// MPICH's mpirun names its job in no variable. But its proxy on each host, which is at the far end
// of PMI_FD, is given the address of that mpirun.
std::string hydra_job() {
  ucred proxy{};
  socklen_t size = sizeof(proxy);
  ::getsockopt(static_cast<int>(number_in("PMI_FD")), SOL_SOCKET, SO_PEERCRED, &proxy, &size);
  const std::vector<std::string> words = os::command_line(std::to_string(proxy.pid));
  const auto flag = std::ranges::find(words, "--control-port");
  return variable("PMI_JOBID") + variable("PMIX_NAMESPACE") +
         (words.end() - flag > 1 ? flag[1] : "");
}

std::string slurm_job() {
  return fmt::format("{}.{}.{}", variable("SLURM_JOB_ID"), variable("SLURM_STEP_ID"),
                     variable("SLURM_RESTART_COUNT"));
}

// The variables in which a starter that `gridcast run` can work under describes a task.
struct TaskVariables {
  const char* number;
  const char* count;
  const char* local;
  const char* hosts;
  const char* local_count;
  std::string (*job)();
};

// mpirun comes first: inside an allocation, Slurm's variables describe mpirun's own daemons.
constexpr TaskVariables kTaskVariables[] = {
    {"OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE", "OMPI_COMM_WORLD_LOCAL_RANK",
     "SLURM_JOB_NODELIST", "OMPI_COMM_WORLD_LOCAL_SIZE", open_mpi_job},
    {"PMI_RANK", "PMI_SIZE", "MPI_LOCALRANKID", "SLURM_JOB_NODELIST", "MPI_LOCALNRANKS", hydra_job},
    {"SLURM_PROCID", "SLURM_STEP_NUM_TASKS", "SLURM_LOCALID", "SLURM_STEP_NODELIST",
     "SLURM_STEP_TASKS_PER_NODE", slurm_job},
};

// How many processes torchrun, Flux, LSF's jsrun, MVAPICH and PALS have started.
constexpr const char* kOtherCounts[] = {"WORLD_SIZE", "FLUX_JOB_SIZE", "JSM_NAMESPACE_SIZE",
                                        "MV2_COMM_WORLD_SIZE", "PALS_LOCAL_SIZE"};

// The variable that shows this process to be one of several, or perhaps so. Null if none does.
const char* sign_of_company() {
  const auto is_set = [](const char* name) { return !variable(name).empty(); };
  const auto is_one = [](const char* count) { return number_in(count) == 1; };
  for (const char* count : kOtherCounts) {
    if (number_in(count) > 1) return count;
  }
  for (const char* count : {"OMPI_COMM_WORLD_SIZE", "PMI_SIZE"}) {
    if (number_in(count) > 1) return count;
  }
  // Under mpirun, Slurm counts its daemons.
  const bool is_mpiruns_only = is_one("OMPI_COMM_WORLD_SIZE") || is_one("PMI_SIZE");
  if (!is_mpiruns_only && number_in("SLURM_STEP_NUM_TASKS") > 1) return "SLURM_STEP_NUM_TASKS";
  // These give a process its number, and do not say of how many. Starters nest, so a count of one
  // settles that only if it is the same starter's.
  const bool is_sruns_only =
      is_one("SLURM_STEP_NUM_TASKS") && variable("PMIX_NAMESPACE").starts_with("slurm.pmix.");
  const std::pair<const char*, bool> numbers[] = {{"PMIX_RANK", is_mpiruns_only || is_sruns_only},
                                                  {"PMI_RANK", is_one("PMI_SIZE")},
                                                  {"PALS_RANKID", is_one("PMI_SIZE")},
                                                  {"PMI_ID", false},
                                                  {"ALPS_APP_PE", false},
                                                  {"LSF_PM_TASKID", false}};
  for (const auto& [number, is_alone] : numbers) {
    if (is_set(number) && (!is_alone || number_in(number) > 0)) return number;
  }
  // A PBS job's own script is its task 1, and those of pbsdsh come after.
  return number_in("PBS_TASKNUM", 16) > 1 ? "PBS_TASKNUM" : nullptr;
}

}  // namespace

std::optional<SchedulerTask> this_task() {
  for (const TaskVariables& task : kTaskVariables) {
    const std::string count = variable(task.count);
    if (count.empty() || variable(task.local).empty()) continue;
    if (parse_count(count) < 2) break;
    return SchedulerTask{.number = parse_count(variable(task.number)),
                         .count = parse_count(count),
                         .local = parse_count(variable(task.local)),
                         .hosts = variable(task.hosts),
                         .on_one_host = variable(task.local_count) == count,
                         .job = task.job()};
  }
  return std::nullopt;
}

os::Environment environment_of_task() {
  for (const TaskVariables& task : kTaskVariables) {
    if (number_in(task.count) < 2) continue;
    os::Environment eldest;
    for (std::string process = "self";; process = os::parent_of(process)) {
      os::Environment its = os::first_environment(process);
      if (its[task.count] != variable(task.count)) return eldest;
      eldest = std::move(its);
    }
  }
  return {};
}

void refuse_tasks_without_a_count() {
  if (variable("PMI_ID").empty()) return;
  throw std::invalid_argument(
      "with -pmi-port, mpirun does not say how many tasks it started, so each would run the whole "
      "grid. Leave that flag out");
}

void refuse_to_be_one_of_many_lone_jobs(const std::string& program) {
  const char* const sign = sign_of_company();
  if (sign == nullptr) return;
  const std::string_view name = sign;
  const bool is_count = name.ends_with("SIZE") || name.ends_with("TASKS");
  throw std::invalid_argument(fmt::format(
      "another launcher started this process ({}={}), and each that it started would be a job of "
      "one rank. For one job on this machine, use `gridcast run --grid 1x{} -- {}` instead. On "
      "many, put `srun` or `mpirun` before that and add --key-file (docs/cluster.md). For jobs of "
      "one rank, set GRIDCAST_GRID=1x1",
      name, variable(sign), is_count ? variable(sign) : "N", program));
}

}  // namespace gridcast::config
