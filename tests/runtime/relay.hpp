// A stranger in the middle of a TCP link. It lacks the job's key, so it passes each handshake on
// untouched, and after that it may change whatever the caller sends.
#pragma once

#include <poll.h>

#include <atomic>
#include <cstring>
#include <functional>
#include <thread>

#include "bootstrap/job_config.hpp"
#include "plain_sockets.hpp"

namespace gridcast::runtime {

class Relay {
 public:
  // One connection. `waiting` is what the caller has sent after its handshake, and the callee has
  // not been given. `answered` is all that the callee has sent after its own.
  // Returns the bytes to pass on, and removes from `waiting` those that it is done with.
  using Tamper = std::function<std::string(std::string& waiting, const std::string& answered)>;

  Relay(config::HostPort place, config::HostPort callee, std::function<Tamper()> make_tamper)
      : listener_(bootstrap::listen_on(place)),
        thread_([this, callee = std::move(callee),
                 make_tamper = std::move(make_tamper)](const std::stop_token& stop) {
          while (!stop.stop_requested()) {
            pollfd call{.fd = listener_.get(), .events = POLLIN};
            if (poll(&call, 1, kGlanceMilliseconds) <= 0) continue;
            const os::Descriptor caller(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
            if (const os::Descriptor onward = dial(callee))
              carry(caller, onward, make_tamper(), stop);
          }
        }) {}

 private:
  static constexpr int kGlanceMilliseconds = 20;

  // One direction. A handshake is an opening, a length, a signature, and a message of that length.
  struct Stream {
    std::string handshake;
    std::string rest;

    void add(std::string_view bytes) {
      constexpr std::size_t kOpening = 40;
      constexpr std::size_t kBeforeMessage = kOpening + 36;
      for (; !bytes.empty(); bytes.remove_prefix(1)) {
        std::uint32_t length = 0;
        if (handshake.size() >= kBeforeMessage) std::memcpy(&length, &handshake[kOpening], 4);
        if (handshake.size() == kBeforeMessage + length) break;
        handshake += bytes.front();
      }
      rest += bytes;
    }
  };

  static void carry(const os::Descriptor& caller, const os::Descriptor& callee,
                    const Tamper& tamper, const std::stop_token& stop) {
    std::array<Stream, 2> streams;
    std::array ends = {pollfd{caller.get(), POLLIN}, pollfd{callee.get(), POLLIN}};
    std::string buffer(1 << 16, '\0');
    while (!stop.stop_requested()) {
      poll(ends.data(), ends.size(), kGlanceMilliseconds);
      for (const int from : {0, 1}) {
        if (ends.at(from).revents == 0) continue;
        const ssize_t count = recv(ends.at(from).fd, buffer.data(), buffer.size(), 0);
        if (count <= 0) return;
        const std::size_t greeted = streams[0].handshake.size();
        streams.at(from).add(buffer.substr(0, count));
        if (from == 1) {
          say(caller, buffer.substr(0, count));
        } else {
          say(callee,
              streams[0].handshake.substr(greeted) + tamper(streams[0].rest, streams[1].rest));
        }
      }
    }
  }

  os::Descriptor listener_;
  std::jthread thread_;
};

}  // namespace gridcast::runtime
