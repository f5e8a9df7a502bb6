// Tells a node when its rank waits for a request, since to have one open is not to wait. See
// engine/hang_watch.hpp.
#pragma once

#include "client/endpoint.hpp"
#include "os/poller.hpp"

namespace gridcast::client {

class RequestWaits {
 public:
  void begin(Endpoint& node, std::optional<Duration> timeout) {
    if (!is_test(timeout)) return node.post(engine::RequestWait{++threads_});
    const Time now = os::clock_now();
    if (now - told_at_ < kBetweenWords) return;
    told_at_ = now;
    node.post(engine::RequestWait{threads_, true});
  }
  void end(Endpoint& node, std::optional<Duration> timeout) {
    if (!is_test(timeout)) node.post(engine::RequestWait{--threads_});
  }

 private:
  static constexpr Duration kBetweenWords = std::chrono::milliseconds(250);
  static bool is_test(std::optional<Duration> timeout) {
    return timeout && *timeout <= kBetweenWords;
  }

  std::uint32_t threads_ = 0;
  Time told_at_;
};

}  // namespace gridcast::client
