// The real driver of a host's state machine (host/host.hpp), for as long as its command runs. While
// the host has a place, a Launcher drives it instead.
#pragma once

#include "launch/cluster/roster.hpp"
#include "launch/cluster/standby_folder.hpp"
#include "launch/host/host.hpp"
#include "launch/named/disk_worker.hpp"
#include "launch/process/warnings.hpp"

namespace gridcast::launch {

// Thrown through the launcher, whose ranks then die unreported: it no longer speaks for the place.
struct PlaceLost {};

class JobHost : private HostActions {
 public:
  explicit JobHost(const JobSpec& job);

  // Calls `launch` for each place and attempt that this machine gets, with the job as it is there.
  // That gives an exit code or kTryAgain. Returns the command's exit code.
  int run(const std::function<int(const JobSpec&)>& launch);

  // These are for the launcher. The last brings the facts up to date.
  HostMachine& machine() { return host_; }
  void note_disk_progress() { disk_.note_progress(); }
  void look(bootstrap::Mailbox* mailbox);

 private:
  void step(const std::function<int(const JobSpec&)>& launch);
  void join_pool();
  void keep_until_next_folder();

  void say(const std::string& news) override;
  void use_disk(const DiskTask& task) override { disk_.start(task); }
  void show_lack(const std::string& why) override;
  void stand(const HostStanding& standing) override { roster_->stand(standing); }
  void open_folder(const JobSpec& job, RunId run) override;
  void show(const StandbyNotice& notice) override;
  void ask_place(const JobSpec& job, RunId run) override;

  JobSpec job_;
  const config::Settings settings_ = given_settings(job_);
  HostFacts facts_{Time::clock::now()};
  DiskWorker disk_{job_.named ? job_.named->folder : settings_.checkpoint_folder, job_.named};
  std::optional<config::Key> key_;  // These two are for jobs with standbys.
  std::unique_ptr<Roster> roster_;
  bool is_first_host_ = false;
  std::shared_ptr<StandbyFolder> folder_;  // While it has no place.
  std::optional<WrittenWarning> written_warning_;
  HostMachine host_;
};

}  // namespace gridcast::launch
