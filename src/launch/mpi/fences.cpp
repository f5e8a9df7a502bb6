#include "launch/mpi/fences.hpp"

#include "base/printable.hpp"

namespace gridcast::launch {
namespace {

struct FenceShare {
  std::uint64_t fence = 0;
  std::size_t ranks = 0;
  std::string data;
  auto fields() { return std::tie(fence, ranks, data); }
};

}  // namespace

void Fences::enter(std::size_t ranks, std::string data, Done done) {
  waiting_.push_back(std::move(done));
  publish_(base::to_printable(FenceShare{ended_ + waiting_.size() - 1, ranks, std::move(data)}));
}

void Fences::hear(std::string_view line) {
  FenceShare share = base::from_printable<FenceShare>(line).value();
  open_[share.fence].ranks += share.ranks;
  open_[share.fence].shares.push_back(std::move(share.data));
  while (!waiting_.empty() && open_[ended_].ranks == ranks_) {
    const Done done = std::move(waiting_.front());
    waiting_.pop_front();
    done(open_.extract(ended_++).mapped().shares);
  }
}

}  // namespace gridcast::launch
