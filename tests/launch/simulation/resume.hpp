// One `gridcast resume`: the simulated driver of the real state machine. It stands for JobHost and
// Launcher, and like them only gathers facts and carries out actions.
#pragma once

#include "promises.hpp"
#include "ranks.hpp"
#include "wires.hpp"

namespace gridcast::launch::simulation {

// All that lies outside the hosts.
struct Site {
  explicit Site(const Scene& scene) : world(scene) {}

  World world;
  const storage::RunCommand command{"sea", {"./model"}, {}};
  Wires wires{world};
  Folders folders{world, command};
  Promises promises{world, folders};
  RankModel ranks{world, folders, promises};
  std::function<void(std::size_t machine, HostState)> on_state = [](auto, auto) {};
};

class Resume : private HostActions {
 public:
  // `ended` is called last, with the exit code and any letter. It may destroy this.
  using Ended = std::function<void(int, std::optional<EndLetter>)>;
  Resume(Site& site, std::size_t machine, Ended ended);
  ~Resume() override;

  void strike(Blow blow);
  HostState state() const { return host_.state(); }

 private:
  class Launcher;
  struct Roster;
  // What stands in a launcher's or a standby's folder.
  struct Mailbox {
    std::optional<bootstrap::StopOrder> order;
    bool stops_at_checkpoint = false;
  };

  void tick();
  void step();
  void join_pool();
  void look();
  void note_state();

  void say(const std::string& news) override { site_.world.tell(machine_, "says: " + news); }
  void use_disk(const DiskTask& task) override;
  void show_lack(const std::string& why) override;
  void stand(const HostStanding& standing) override;
  void open_folder(const JobSpec& /*job*/, RunId /*run*/) override { mailbox_ = {}; }
  void show(const StandbyNotice& /*notice*/) override {}
  void ask_place(const JobSpec& job, RunId run) override;

  Site& site_;
  const std::size_t machine_;
  const Ended ended_;
  const std::shared_ptr<bool> life_ = std::make_shared<bool>();
  const JobSpec job_;
  HostFacts facts_{site_.world.now()};
  HostMachine host_;
  std::unique_ptr<Roster> roster_;
  std::unique_ptr<Launcher> launcher_;
  Mailbox mailbox_;
  Mailbox asked_;  // By `gridcast stop`, which follows the process from folder to folder.
  std::array<std::uint64_t, 2> tasks_{};  // How many each lane has had.
  std::vector<std::pair<DiskTask::Kind, DiskView>> finished_tasks_;
  std::optional<HostState> noted_state_;
  bool has_signal_ = false;
  bool is_interrupted_ = false;
};

std::size_t machine_named(const std::string& host);

}  // namespace gridcast::launch::simulation
