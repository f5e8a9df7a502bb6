// The barriers of MPI_Init and MPI_Finalize, in which ranks also trade their addresses. They go
// through the launchers' log, since the ranks have not joined yet, or have left.
//
// Each launcher that has ranks publishes one share of each fence, once all of those are in it.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

namespace gridcast::launch {

class Fences {
 public:
  using Done = std::function<void(const std::vector<std::string>& shares)>;

  Fences(std::size_t ranks, std::function<void(std::string)> publish)
      : ranks_(ranks), publish_(std::move(publish)) {}

  // For so many ranks, this machine's next fence. Fences end in their order.
  void enter(std::size_t ranks, std::string data, Done done);
  void hear(std::string_view line);  // What any launcher has published, this one included.

 private:
  struct Fence {
    std::size_t ranks = 0;
    std::vector<std::string> shares;
  };

  std::size_t ranks_;
  std::function<void(std::string)> publish_;
  std::map<std::uint64_t, Fence> open_;  // By number.
  std::uint64_t ended_ = 0;
  std::deque<Done> waiting_;
};

}  // namespace gridcast::launch
