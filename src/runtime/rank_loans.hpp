// A local rank's open calls, and how their bytes reach its node. There are four ways:
//
//   in place  The program has allocated its buffers from the library (in_place_buffers.hpp).
//   short     The rank copies the input into its SharedHeap as it calls, and the output out of it
//             as it hears of success.
//   shared    A request's copies lie in that heap already.
//   staged    The rank moves the bytes as the node orders, a window at a time (stage_sheet.hpp).
//
// The first three go on while the rank is stopped. In none does the node touch private memory.
#pragma once

#include "client/endpoint.hpp"
#include "runtime/local_rank_socket.hpp"
#include "runtime/mover.hpp"

namespace gridcast::runtime {

// For one thread at a time, whose signals are blocked.
class RankLoans {
 public:
  RankLoans(SharedHeap& own_heap, const NodeReach& node, NodeBoard::Seat& seat)
      : heap_(own_heap), node_(node), seat_(seat) {}

  // This one is for any thread. See client::Endpoint.
  client::ScratchBuffer share(std::size_t size, client::ScratchBuffer spare) const;

  // Changes the call to say where the node finds its buffers.
  void open(engine::CollectiveArgs& call, client::Loan loan);
  void on_staged(const Staged& staged);
  // The node has finished with the call.
  void close(const engine::Finished& finished);
  // The open calls' buffers are never touched again. Returns outcomes for them, in their order.
  std::vector<engine::Finished> take_back();
  bool empty() const { return calls_.empty(); }

  bool has_stages() const { return !stages_.empty(); }
  // Does a bounded amount for each stage, and returns whether there was any.
  bool make_moves();

 private:
  struct Open {
    engine::Finished if_taken_back;
    std::uint64_t loan = 0;
    Mover::Call moves;
    std::span<const std::byte> input;  // The program's own, as is the output.
    std::span<std::byte> output;
    std::shared_ptr<const void> room;   // In the heap. The node may use it until it has finished.
    std::span<const std::byte> result;  // A success copies it to the output.
    decltype(client::Loan::owners) in_place;
  };
  struct Stage {
    StageId id = 0;
    StageSheet* sheet = nullptr;
    Mover mover;
  };

  void copy_in(engine::CollectiveArgs& call, const client::Loan& loan, Open& open);

  SharedHeap& heap_;
  const NodeReach& node_;
  NodeBoard::Seat& seat_;
  // Calls that share a number end in the order in which they were made.
  std::multimap<std::pair<engine::CommunicatorId, Sequence>, Open> calls_;
  std::map<std::uint64_t, const Open*> loans_;
  std::map<std::uint64_t, Stage> stages_;  // By loan.
  std::uint64_t last_loan_ = 0;
};

}  // namespace gridcast::runtime
