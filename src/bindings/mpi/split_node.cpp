#include "split_node.hpp"

#include <array>
#include <deque>

#include "gridcast/without_nodes.hpp"

namespace gridcast::mpi {
namespace {

// Never destroyed, since an exit handler may still make calls.
const RunWithoutNodes* run_without_nodes = nullptr;

// Each call has a communicator of its own, so its messages meet no others.
class HostMessenger : public Messenger {
 public:
  HostMessenger(MPI_Comm comm, std::uint64_t steps, const std::string& function)
      : steps_(steps), function_(std::hash<std::string>()(function)) {
    const int code = GRIDCAST_HOST(Comm_split)(comm, 0, 0, &comm_);
    if (code != MPI_SUCCESS) throw Failed(host_error(code));
    PMPI_Comm_set_errhandler(comm_, MPI_ERRORS_ARE_FATAL);
  }
  HostMessenger(const HostMessenger&) = delete;
  ~HostMessenger() override { PMPI_Comm_free(&comm_); }

  bool has_compared() const { return has_compared_; }

  // With no digest, this rank refuses the call.
  Difference find_difference(std::optional<std::uint64_t> digest) {
    has_compared_ = true;
    // A bit differs if it is set on some rank both in a word and in its complement.
    std::array<std::uint64_t, 6> words = {
        steps_, ~steps_, digest.value_or(UINT64_MAX), ~digest.value_or(0), function_, ~function_};
    GRIDCAST_HOST(Allreduce)
    (MPI_IN_PLACE, words.data(), words.size(), MPI_UINT64_T, MPI_BOR, comm_);
    if ((words[0] & words[1]) != 0) return Difference::steps;
    if ((words[2] & words[3]) != 0) return Difference::call;
    return (words[4] & words[5]) != 0 ? Difference::function : Difference::none;
  }

  void compare(std::uint64_t digest) override {
    const Difference difference = find_difference(digest);
    if (difference != Difference::none) throw Difference{difference};
  }

  void send(Message message) override {
    for (int done = 1; done != 0 && !sending_.empty();) {
      GRIDCAST_HOST(Test)(&sending_.front().request, &done, MPI_STATUS_IGNORE);
      if (done != 0) sending_.pop_front();
    }
    Sending& one = sending_.emplace_back(Sending{std::move(message.bytes)});
    GRIDCAST_HOST(Isend)
    (one.bytes.data(), int(one.bytes.size()), MPI_BYTE, message.rank, 0, comm_, &one.request);
  }

  Message receive() override {
    MPI_Status status;
    int bytes = 0;
    GRIDCAST_HOST(Probe)(MPI_ANY_SOURCE, 0, comm_, &status);
    PMPI_Get_count(&status, MPI_BYTE, &bytes);
    Message message{status.MPI_SOURCE, std::vector<std::byte>(bytes)};
    GRIDCAST_HOST(Recv)
    (message.bytes.data(), bytes, MPI_BYTE, message.rank, 0, comm_, MPI_STATUS_IGNORE);
    return message;
  }

  void finish_sending() {
    for (Sending& one : sending_) GRIDCAST_HOST(Wait)(&one.request, MPI_STATUS_IGNORE);
  }

 private:
  struct Sending {
    std::vector<std::byte> bytes;
    MPI_Request request = MPI_REQUEST_NULL;
  };

  MPI_Comm comm_ = MPI_COMM_NULL;
  std::uint64_t steps_;
  std::uint64_t function_;
  bool has_compared_ = false;
  std::deque<Sending> sending_;
};

}  // namespace

void prepare_for_split_node(const JoinOptions& options) {
  run_without_nodes = new RunWithoutNodes(without_nodes(options));
}

Difference run_on_split_node(MPI_Comm comm, const Call& call, std::uint64_t steps,
                             const std::string& function) {
  HostMessenger messenger(comm, steps, function);
  try {
    int rank = 0;
    PMPI_Comm_rank(comm, &rank);
    (*run_without_nodes)(call, world_ranks(comm), rank, messenger);
    messenger.finish_sending();
    return Difference::none;
  } catch (const Difference& difference) {
    return difference;
  } catch (const std::exception& error) {
    if (messenger.has_compared()) die_of_current_exception();
    if (messenger.find_difference(std::nullopt) == Difference::steps) return Difference::steps;
    throw Failed(error.what());
  }
}

}  // namespace gridcast::mpi
