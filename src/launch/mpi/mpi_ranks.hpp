// This machine's processes in a job with --mpi: what each runs, and what the end of one means.
//
// A process that is seated at the start runs the program. All others run `gridcast spare`, which
// only keeps its node forwarding and voting: those of idle nodes, of restarted ones, and of a
// machine that comes later.
#pragma once

#include <set>

#include "bootstrap/mailbox.hpp"
#include "launch/layout.hpp"
#include "launch/mpi/preparation.hpp"
#include "launch/mpi/start_server.hpp"

namespace gridcast::launch {

class MpiRanks {
 public:
  MpiRanks(asio::io_context& io, const JobSpec& job, const JobLayout& layout,
           std::filesystem::path folder, std::function<void(std::string)> publish);

  void hear(std::string_view line) { fences_.hear(line); }  // What any launcher has published.
  void seat(const Holders::Moves& seats, RunId run);        // Not on a machine that comes later.

  bool has_ranks(NodeId node) const { return nodes_with_ranks_.contains(node); }

  // Makes the program's command that of this process, and returns its rank, or kNoRank.
  Rank adapt(CommandLine& command, ProcessNumber process);
  // Rank 0's success then counts only once this command has succeeded too (preparation.hpp).
  void check_end_with(std::string command, std::uint64_t run);
  // Returns the check's process group, if this end has to wait for it.
  std::optional<int> begin_check(const ProcessInfo& process, const Exit& exit);
  bool has_checked(bool is_job_ending);
  // Ends the job unless the process was a spare or has done well. A rank that exits with 0 before
  // MPI_Finalize gets the code 1.
  void judge(const ProcessInfo& process, Exit& exit, bool is_job_ending) const;

 private:
  asio::io_context& io_;
  const JobSpec& job_;
  const JobLayout& layout_;
  const bootstrap::Mailbox mailbox_;
  Fences fences_;
  const std::map<std::string, std::string> variables_;
  std::map<ProcessNumber, Rank> unstarted_;
  std::vector<Rank> ranks_;  // This machine's, ascending.
  std::set<NodeId> nodes_with_ranks_;
  std::unique_ptr<StartServer> server_;
  std::string check_of_end_;
  std::uint64_t named_run_ = 0;
  std::optional<Preparation> check_;
  std::optional<Exit> checked_;
};

}  // namespace gridcast::launch
