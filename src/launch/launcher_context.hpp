// What the parts of one launcher share. All of them run on its one thread, once a tick.
#pragma once

#include <asio/steady_timer.hpp>

#include "launch/host/held_place.hpp"
#include "launch/process/local_processes.hpp"

namespace gridcast::launch {

struct LauncherContext : LauncherView {
  asio::io_context& io;
  bootstrap::Mailbox& mailbox;
  LocalProcesses& processes;

  void at(Time time, std::function<void()> action) const {
    auto timer = std::make_shared<asio::steady_timer>(io, time);
    timer->async_wait([timer, action = std::move(action)](asio::error_code) { action(); });
  }
};

}  // namespace gridcast::launch
