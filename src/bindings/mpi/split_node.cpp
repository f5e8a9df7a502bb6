#include "split_node.hpp"

#include <algorithm>
#include <deque>
#include <mutex>
#include <set>

#include "gridcast/without_nodes.hpp"

namespace gridcast::mpi {
namespace {

// Never destroyed, since an exit handler may still make calls.
const RunWithoutNodes* run_without_nodes = nullptr;

// A tag that no other open call of this rank receives with.
class OwnTag {
 public:
  OwnTag() {
    const std::scoped_lock lock(all().mutex);
    while (!all().in_use.insert(tag_).second) ++tag_;
  }
  OwnTag(const OwnTag&) = delete;
  ~OwnTag() {
    const std::scoped_lock lock(all().mutex);
    all().in_use.erase(tag_);
  }

  int get() const { return tag_; }

 private:
  struct Tags {
    std::mutex mutex;
    std::set<int> in_use;
  };

  static Tags& all() {
    static auto* const only = new Tags;
    return *only;
  }

  int tag_ = 0;
};

// All calls send on the drop-in's copy of the world, since the program may have used up its
// communicators. A message has its receiver's tag, and a call reads all that are sent to it.
class HostMessenger : public Messenger {
 public:
  HostMessenger(MPI_Comm comm, Comparisons& comparisons, std::uint64_t steps,
                const std::string& function)
      : comm_(comm),
        comparisons_(comparisons),
        members_(world_ranks(comm)),
        tags_(members_.size()),
        steps_(steps),
        function_(std::hash<std::string>()(function)) {}

  const std::vector<Rank>& members() const { return members_; }
  bool has_compared() const { return has_compared_; }

  // With no digest, this rank refuses the call.
  Difference find_difference(std::optional<std::uint64_t> digest) {
    has_compared_ = true;
    const Comparisons::Words all =
        comparisons_.join({.steps = {steps_, ~steps_},
                           .call = {digest.value_or(UINT64_MAX), ~digest.value_or(0)},
                           .function = {function_, ~function_},
                           .is_taken = 1},
                          comm_);
    if ((all.steps[0] & all.steps[1]) != 0) return Difference::steps;
    if ((all.call[0] & all.call[1]) != 0) return Difference::call;
    return (all.function[0] & all.function[1]) != 0 ? Difference::function : Difference::none;
  }

  void compare(std::uint64_t digest) override {
    const Difference difference = find_difference(digest);
    if (difference != Difference::none) throw Difference{difference};
    const int tag = own_tag_.get();
    const int code = GRIDCAST_HOST(Allgather)(&tag, 1, MPI_INT, tags_.data(), 1, MPI_INT, comm_);
    if (code != MPI_SUCCESS) throw Failed(host_error(code));
  }

  void send(Message message) override {
    for (int done = 1; done != 0 && !sending_.empty();) {
      GRIDCAST_HOST(Test)(&sending_.front().request, &done, MPI_STATUS_IGNORE);
      if (done != 0) sending_.pop_front();
    }
    Sending& one = sending_.emplace_back(Sending{std::move(message.bytes)});
    GRIDCAST_HOST(Isend)
    (one.bytes.data(), int(one.bytes.size()), MPI_BYTE, members_[message.rank], tags_[message.rank],
     private_world(), &one.request);
  }

  Message receive() override {
    MPI_Status status;
    int bytes = 0;
    GRIDCAST_HOST(Probe)(MPI_ANY_SOURCE, own_tag_.get(), private_world(), &status);
    GRIDCAST_HOST(Get_count)(&status, MPI_BYTE, &bytes);
    const auto sender = std::ranges::find(members_, status.MPI_SOURCE);
    Message message{Rank(sender - members_.begin()), std::vector<std::byte>(bytes)};
    GRIDCAST_HOST(Recv)
    (message.bytes.data(), bytes, MPI_BYTE, *sender, own_tag_.get(), private_world(),
     MPI_STATUS_IGNORE);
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

  MPI_Comm comm_;
  Comparisons& comparisons_;
  std::vector<Rank> members_;
  OwnTag own_tag_;
  std::vector<int> tags_;  // Each member's.
  std::uint64_t steps_;
  std::uint64_t function_;
  bool has_compared_ = false;
  std::deque<Sending> sending_;
};

}  // namespace

void prepare_for_split_node(const JoinOptions& options) {
  run_without_nodes = new RunWithoutNodes(without_nodes(options));
  GRIDCAST_HOST(Comm_set_errhandler)(private_world(), MPI_ERRORS_ARE_FATAL);
}

Difference run_on_split_node(MPI_Comm comm, Comparisons& comparisons, const Call& call,
                             std::uint64_t steps, const std::string& function) {
  HostMessenger messenger(comm, comparisons, steps, function);
  try {
    int rank = 0;
    GRIDCAST_HOST(Comm_rank)(comm, &rank);
    (*run_without_nodes)(call, messenger.members(), rank, messenger);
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
