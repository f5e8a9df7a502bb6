#include "launch/cluster/rerun.hpp"

#include <fmt/format.h>

#include <thread>

#include "launch/files/job_locator.hpp"
#include "launch/files/scratch.hpp"
#include "launch/host/named_run.hpp"
#include "launch/layout.hpp"
#include "observe/wording.hpp"
#include "os/first_readings.hpp"
#include "storage/disk_thread.hpp"

namespace gridcast::launch {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kIdentity = "identity";
constexpr std::string_view kRequest = "restart";
constexpr std::string_view kAnswer = "restarted";
// An empty note needs no room, so this one can be left on a full disk.
constexpr std::string_view kShortAnswer = "restarted-some";

// The key is no part of it, since the user's file may have been replaced since the job began.
std::string identity(const JobSpec& job) {
  const JobLayout layout(job);
  return fmt::format("{} {} {} {} {}", layout.job_name, layout.machines[layout.self].name,
                     job.map.shape().describe(), job.terms,
                     job.terms.empty() ? fmt::to_string(fmt::join(job.program, " ")) : "");
}

std::optional<std::string> take_answer(const bootstrap::Mailbox& mailbox) {
  return mailbox.take(kShortAnswer) ? "the nodes that had ended" : mailbox.take(kAnswer);
}

// Links are followed, unless the folder hangs.
std::string real_path(const std::string& folder) {
  const auto found = std::make_shared<std::string>(folder);
  storage::DiskThread thread;
  thread.post([found] { *found = std::filesystem::weakly_canonical(*found); });
  return thread.wait(2s) ? *found : folder;
}

std::string identity(const NamedRun& named) {
  static os::FirstReadings<std::string> paths;
  return paths.of(named.folder, real_path) + '\n';
}

// It goes by the host, since one that has lost its place may not know that yet.
std::string named_identity(const JobSpec& job) {
  const JobLayout layout(job);
  return fmt::format("{}{} {}\n", identity(*job.named), job.cluster.hosts,
                     layout.pool.empty() ? layout.self : layout.self_in_pool);
}

void refuse_if_any_begins_with(const std::string& identity, const NamedRun& named) {
  for (const std::filesystem::path& folder : running_launchers()) {
    if (!bootstrap::Mailbox(folder).read(kIdentity).value_or("").starts_with(identity)) continue;
    throw std::invalid_argument(
        fmt::format("`gridcast resume` already runs here on {}. `gridcast status` says how it is",
                    named.folder.string()));
  }
}

}  // namespace

void refuse_if_resumed_here(const JobSpec& job) {
  refuse_if_any_begins_with(named_identity(job), *job.named);
}

void refuse_if_in_use_here(const NamedRun& named) {
  refuse_if_any_begins_with(identity(named), named);
}

void accept_reruns(const JobSpec& job, const bootstrap::Mailbox& mailbox) {
  mailbox.leave(kIdentity, job.named ? named_identity(job) : identity(job));
}

void refuse_reruns(const bootstrap::Mailbox& mailbox) { mailbox.take(kIdentity); }

bool take_rerun(const bootstrap::Mailbox& mailbox) { return mailbox.take(kRequest).has_value(); }

void answer_reruns(const bootstrap::Mailbox& mailbox,
                   const std::function<std::vector<NodeId>()>& restart) {
  if (!take_rerun(mailbox)) return;
  const std::vector<NodeId> nodes = restart();
  const std::string answer = nodes.empty() ? "" : observe::listed_nodes(nodes);
  if (!mailbox.leave(kAnswer, answer) && !nodes.empty()) mailbox.leave(kShortAnswer);
}

bool hand_over_to_earlier_launcher(const JobSpec& job) {
  if (job.cluster.key_file.empty()) return false;  // A job on one machine ends with its ranks.
  const std::string own = identity(job);
  bool has_ended = false;
  for (const std::filesystem::path& folder : running_launchers()) {
    const bootstrap::Mailbox earlier(folder);
    if (earlier.read(kIdentity) != own) continue;
    if (const RunId run = earlier.run(); run == RunId::none || run != JobLayout(job).rejoin) {
      throw std::invalid_argument(fmt::format(
          "this job's launcher is already running here, {}. `gridcast stop` ends that job, and a "
          "--job-name tells another from it",
          run == RunId::none
              ? "and waits for the others"
              : "and restarts nodes that have ended if you add --rejoin " + run_text(run)));
    }
    take_answer(earlier);  // One that came too late for another command.
    if (!earlier.leave(kRequest)) continue;
    const Time latest = std::chrono::steady_clock::now() + 10s;
    while (ScratchFolder::in_use(folder) && std::chrono::steady_clock::now() < latest) {
      std::this_thread::sleep_for(20ms);
      const std::optional<std::string> nodes = take_answer(earlier);
      if (!nodes) continue;
      if (nodes->empty()) {
        throw std::invalid_argument(
            "this job's launcher is already running here, and has no node to restart. "
            "`gridcast status` says how the job is, and `gridcast stop` ends it");
      }
      throw HandedOver(fmt::format(
          "this machine's earlier launcher is still running, and has restarted {}, with its own "
          "settings. Their output and the job's result appear where it was started. For other "
          "settings, interrupt it first",
          *nodes));
    }
    has_ended = has_ended || !ScratchFolder::in_use(folder);
  }
  return has_ended;
}

}  // namespace gridcast::launch
