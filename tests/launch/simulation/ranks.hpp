// What the launchers see of the library and the program, which have simulations of their own. Each
// place has one node, with one rank or as a spare. An attempt's nodes agree on maps by majority,
// restore, compute, save each second, and finish. A save or a restore is one step. An MPI program
// saves in files of its own, and cannot go on without any of the processes that it began with.
#pragma once

#include "folders.hpp"

namespace gridcast::launch::simulation {

class Promises;

struct ModelProcess {
  std::size_t machine = 0;
  std::size_t place = 0;
  bootstrap::AttemptNote attempt;
  Holders::Moves seats;
  bool is_founder = false;
  bool is_asked_to_stop = false;  // At a checkpoint.
  Time lives_until = kNever;      // Even if it is paused.

  // The rest is for its launcher to read.
  std::optional<bootstrap::StopOrder> order = {};
  NodeAnswer answer = {};
  bool has_joined = false;
  bool saw_finish = false;
  std::optional<int> exit_code = {};
};

class RankModel {
 public:
  RankModel(World& world, Folders& folders, Promises& promises);

  // It is killed once its launcher lets go of it.
  void start(const std::shared_ptr<ModelProcess>& process);
  bool is_member(std::size_t place, RunId run, std::size_t asker) const;
  // What a command of --prepare finds, in milliseconds of work. Nothing if it fails.
  std::optional<std::uint64_t> prepare(const storage::AttemptId& attempt);
  Time computed_at() const { return computed_at_; }

 private:
  using Processes = std::vector<ModelProcess*>;
  struct Job {
    std::vector<std::weak_ptr<ModelProcess>> processes;
    std::vector<std::weak_ptr<ModelProcess>> members;  // Empty before its first map.
    std::vector<std::size_t> holders;                  // By rank, a place.
    storage::DiskRecord record;                        // The last that it has confirmed.
    std::uint32_t epoch = 0;
    Duration done{};
    Duration since_save{};
    Duration unsettled_for{};
    std::optional<bootstrap::StopOrder> stop;
    std::vector<std::weak_ptr<ModelProcess>> mpi_ranks;
    Duration lacks_a_rank_for{};
    bool has_restored = false;
    bool has_finished = false;
  };

  void tick();
  void step(Job& job);
  Processes awake_in(const std::vector<std::weak_ptr<ModelProcess>>& processes) const;
  Processes beside(const ModelProcess& one, Processes others) const;
  void make_first_map(Job& job, const Processes& awake);
  void make_map(Job& job, const Processes& members, const Holders::Moves& seats) const;
  bool restore(Job& job, const Processes& members);
  bool save(Job& job, const Processes& members);
  void compute(Job& job, const Processes& members);
  void work(Job& job, const Processes& members);
  void run_mpi_program(Job& job, const Processes& awake, const Processes& majority);

  World& world_;
  Folders& folders_;
  Promises& promises_;
  const std::size_t ranks_ = world_.scene.hosts - world_.scene.spares;
  std::map<std::uint64_t, Job> jobs_;  // By the attempt's nonce.
  std::map<storage::Stamp, Duration> work_in_;
  Time computed_at_;
  Duration in_restart_files_{};  // An MPI program's own, which all machines see.
  std::map<storage::AttemptId, Duration> prepared_;
  std::size_t prepares_ = 0;
};

}  // namespace gridcast::launch::simulation
