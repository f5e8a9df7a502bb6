// What the host has yet to read from its completion queue, in order.
#pragma once

#include <rdma/fi_eq.h>
#include <rdma/fi_errno.h>

#include <algorithm>
#include <cstring>
#include <deque>

namespace gridcast::ofi {

struct Completion {
  fi_cq_tagged_entry entry{};
  int error = 0;
  std::size_t cut_off = 0;  // With FI_ETRUNC, the bytes that had no room.
};

class Completions {
 public:
  bool empty() const { return waiting_.empty(); }
  void add(const Completion& completion) { waiting_.push_back(completion); }
  void put_first(const void* context) {
    std::ranges::stable_partition(
        waiting_, [context](const Completion& it) { return it.entry.op_context == context; });
  }

  // As fi_cq_read() and fi_cq_readerr(). Each format of an entry begins as the next does.
  template <class Entry>
  ssize_t read(Entry* out, std::size_t most) {
    std::size_t count = 0;
    for (; count < most && !empty() && waiting_.front().error == 0; waiting_.pop_front())
      std::memcpy(&out[count++], &waiting_.front().entry, sizeof(Entry));
    if (count > 0) return static_cast<ssize_t>(count);
    return empty() ? -FI_EAGAIN : -FI_EAVAIL;
  }

  ssize_t read_error(fi_cq_err_entry& out) {
    if (empty() || waiting_.front().error == 0) return -FI_EAGAIN;
    const Completion& first = waiting_.front();
    std::memcpy(&out, &first.entry, sizeof first.entry);
    out.olen = first.cut_off;
    out.err = first.error;
    out.prov_errno = 0;
    out.err_data = nullptr;
    waiting_.pop_front();
    return 1;
  }

 private:
  std::deque<Completion> waiting_;
};

}  // namespace gridcast::ofi
