// The short sums in which a communicator's ranks compare their calls, if a node is split.
//
// Each is one more collective of the host's, on the program's own communicator. They are
// nonblocking, so that a rank can leave a short MPI_Reduce before the others enter it, and can stop
// waiting for one that has finalized.
#pragma once

#include <array>
#include <cstdint>
#include <list>
#include <memory>

#include "host.hpp"

namespace gridcast::mpi {

class Comparisons {
 public:
  // What the ranks tell each other before a call. A bit differs if it is set on some rank both in a
  // word and in its complement.
  struct Words {
    std::array<std::uint64_t, 2> steps = {UINT64_MAX, UINT64_MAX};
    std::array<std::uint64_t, 2> call = {};
    std::array<std::uint64_t, 2> function = {};
    std::uint64_t is_taken = 0;
  };

  Comparisons() = default;
  Comparisons(const Comparisons&) = delete;
  ~Comparisons();

  // For a call that this rank takes: all ranks' words, joined. Their steps differ if a rank has
  // finalized instead. Throws Failed, as the next does.
  Words join(const Words& own, MPI_Comm comm);
  // For one that it leaves to the host: whether another rank has taken it, or an earlier such call.
  // Unless it `waits`, the news of this call may come only with a later one.
  bool is_taken_elsewhere(MPI_Comm comm, bool waits);

  // Before the communicator ends. It waits for the open sums, and later ones are never left open.
  void finish();
  // For good, on all ranks at the same call.
  void use_blocking_sums() { blocks_ = true; }

 private:
  struct Sum {
    Words words;
    MPI_Request request = MPI_REQUEST_NULL;
  };

  void start(const Words& own, MPI_Comm comm);
  void settle_all_but(std::size_t most_open);

  std::list<std::unique_ptr<Sum>> open_;
  bool is_taken_elsewhere_ = false;
  bool has_given_up_ = false;  // The open sums may then never end.
  bool is_finished_ = false;
  bool blocks_ = false;
};

}  // namespace gridcast::mpi
