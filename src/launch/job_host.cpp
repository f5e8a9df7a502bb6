#include "launch/job_host.hpp"

#include <fmt/format.h>

#include "bootstrap/admin.hpp"
#include "bootstrap/job_config.hpp"
#include "config/starters.hpp"
#include "launch/cluster/rerun.hpp"
#include "launch/files/job_files.hpp"
#include "launch/files/spool.hpp"
#include "launch/input/standard_input.hpp"
#include "launch/mpi/rank_notes.hpp"
#include "launch/process/held_program.hpp"
#include "os/unavailable.hpp"

namespace gridcast::launch {
namespace {

std::uint64_t checksum_of_words(const JobSpec& job, config::Settings settings,
                                const config::Key& key) {
  if (job.named) settings.lost_disks = false;  // It holds for one attempt.
  auto words = std::pair(bootstrap::JobConfig{.settings = std::move(settings), .key = key}.terms(),
                         job.named ? job.named->command_in_first_form : storage::RunCommand());
  return base::checksum(base::encode(words));
}

}  // namespace

JobHost::JobHost(const JobSpec& job)
    : job_(job.cluster.standby.empty() ? job : with_paths_from_settings(job)),
      host_(job_, facts_, *this,
            settings_.checkpoints_on_disk && !settings_.checkpoint_folder.empty()
                ? std::optional(settings_.disk_timeout)
                : std::nullopt,
            job.named && config::this_task()) {
  job_.host = this;
  if (job.named) job.named->life = storage::random_name();
  if (job.named && !job.named->verdicts.empty()) written_warning_.emplace(job.named->verdicts);
}

int JobHost::run(const std::function<int(const JobSpec&)>& launch) {
  catch_warnings();
  while (host_.state() != HostState::exited) {
    try {
      step(launch);
    } catch (const PlaceLost&) {
      host_.conclude(kTryAgain);
    } catch (const os::Unavailable& lack) {
      host_.fail(lack.what(), /*may_pass=*/true);
    } catch (const std::invalid_argument& refusal) {
      host_.fail(refusal.what(), /*may_pass=*/false);
    }
  }
  return host_.exit_code();
}

void JobHost::step(const std::function<int(const JobSpec&)>& launch) {
  if (host_.state() == HostState::joining) return join_pool();
  if (host_.state() == HostState::opening) {
    if (folder_) keep_until_next_folder();
    folder_.reset();
    const int code = launch(host_.job_in_place());
    look(nullptr);
    return host_.conclude(code);
  }
  std::this_thread::sleep_for(kTick);
  if (folder_) folder_->keep();
  look(folder_ ? &folder_->mailbox() : nullptr);
  if (std::ranges::count(warnings_since_last_call(), settings_.stop_signal) > 0)
    host_.hear_stop_signal();
  if (facts_.order || (job_.named && job_.named->order)) give_up_on_stalled_readers();
  host_.tick();
}

void JobHost::look(bootstrap::Mailbox* mailbox) {
  if (written_warning_ && written_warning_->take()) host_.hear_stop_signal();
  facts_.order = mailbox != nullptr ? mailbox->stop_order() : std::nullopt;
  facts_.stops_at_checkpoint =
      mailbox != nullptr && mailbox->read(bootstrap::Mailbox::kStopAtCheckpoint);
  if (job_.mpi != MpiHost::none)
    facts_.unsaved_end =
        mailbox != nullptr ? mailbox->read_number(kNoteOfUnsavedEnd) : std::nullopt;
  if (roster_) roster_->read(facts_.roster);
  if (roster_ && is_first_host_) facts_.input = StandardInput::of_this_process().as_offered();
  facts_.now = Time::clock::now();
  disk_.report_to(host_.disk(), facts_.now);
}

void JobHost::join_pool() {
  const JobLayout layout(job_);
  const config::Key& key = key_.emplace(read_shared_key(job_));
  HeldProgram::named(job_.program.at(0));  // Now, and not on the night when it is needed.
  const std::string variables = launchers_variables(layout, key);
  const std::string names = fmt::format("{} {}", layout.job_name, fmt::join(layout.pool, ","));
  const config::Digest secret = key.derive("roster", std::as_bytes(std::span(names)));
  look(nullptr);  // The first probe needs the time.
  Pool pool{layout.pool,
            layout.self_in_pool,
            std::vector<std::size_t>(layout.machines.size()),
            settings_.timeouts.suspicion,
            settings_.timeouts.isolation,
            {.life = job_.named ? job_.named->life : storage::random_name(),
             .identity = identity_of(job_, layout, variables),
             .words = checksum_of_words(job_, settings_, key),
             .disk = host_.disk().probe(false),
             .run = layout.rejoin},
            {secret.begin(), secret.end()},
            layout.roster_address().port};
  for (const NodeId node : job_.map.live_nodes()) ++pool.nodes[layout.machine_of_node[index(node)]];
  is_first_host_ = pool.self == 0;
  try {
    roster_ = std::make_unique<Roster>(pool, layout.roster_address(), variables);
  } catch (const config::PortTaken& taken) {
    if (job_.named) refuse_if_resumed_here(job_);
    if (job_.named) throw os::Unavailable(taken.what());
    if (!hand_over_to_earlier_launcher(job_)) throw;
    roster_ = std::make_unique<Roster>(pool, layout.roster_address(), variables);
  }
  look(nullptr);
  host_.join_pool(std::move(pool));
}

// Unlike fmt, this does not throw if standard error cannot be written.
void JobHost::say(const std::string& news) { std::fprintf(stderr, "gridcast: %s\n", news.c_str()); }

// So `gridcast stop` still reaches a process whose output is stalled.
void JobHost::keep_until_next_folder() {
  if (!job_.spools_output) return;
  listen_for_stop_while_finishing(
      [folder = folder_] { return folder && folder->mailbox().stop_order(); });
}

void JobHost::show_lack(const std::string& why) {
  roster_.reset();
  try {
    folder_ = std::make_shared<StandbyFolder>(job_, why);
  } catch (const os::Unavailable&) {
    folder_.reset();  // Only signals reach it then.
  }
  keep_until_next_folder();
}

void JobHost::open_folder(const JobSpec& job, RunId run) {
  folder_ = std::make_shared<StandbyFolder>(job, run);
  if (job_.spools_output) listen_for_stop_while_finishing(nullptr);  // A launcher's folder goes.
}

void JobHost::show(const StandbyNotice& notice) {
  folder_->show(notice.report, notice.awaited);
  if (notice.attempt) folder_->show(*notice.attempt);
}

void JobHost::ask_place(const JobSpec& job, RunId run) {
  constexpr std::size_t kMostAsked = 16;
  const JobLayout layout(job);
  std::vector<bootstrap::AdminQuestion> questions;
  for (const NodeId node : job.map.live_nodes()) {
    if (layout.machine_of_node[index(node)] == layout.self && questions.size() < kMostAsked)
      questions.push_back({node});
  }
  host_.hear_of_place(std::ranges::any_of(
      ask_nodes(layout.addresses, key_.value(), questions, std::chrono::seconds(1), {run}),
      [](const bootstrap::AdminReply& it) { return it.status && it.status->member; }));
}

}  // namespace gridcast::launch
