// Holds more sockets open than the limit on open files allows. That limit is for one table of
// descriptors, so each batch goes to a thread that has a table of its own.
#pragma once

#include <future>
#include <thread>
#include <vector>

#include "os/descriptor.hpp"

namespace gridcast::launch {

class PortHolder {
 public:
  PortHolder() = default;
  PortHolder(const PortHolder&) = delete;
  ~PortHolder();

  void hold(os::Descriptor socket);
  // If more are among this process's own descriptors, they go to a thread. Where that can have no
  // table, they are let go.
  void keep_at_most(std::size_t room);

 private:
  std::vector<os::Descriptor> batch_;
  std::promise<void> end_;
  std::shared_future<void> has_ended_ = end_.get_future();
  std::vector<std::jthread> threads_;
};

}  // namespace gridcast::launch
