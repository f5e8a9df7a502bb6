// Waking a rank on standby. Only a holder of the job's key can: a node that started for a stranger
// might find that its neighbours had ended, and its ranks could then not end well.
#pragma once

#include "bootstrap/acceptor.hpp"

namespace gridcast::bootstrap {

// A handshake that says nothing. A node that is awake drops it.
Coroutine<> wake_neighbour(Socket socket, const config::Key& key);
// For a local rank, which may be paused. It does not wait. If the rank listens, it gives a handle
// of its process, which is empty if there is none to be had.
std::optional<os::Descriptor> wake_local_rank(const std::string& socket_name,
                                              const config::Key& key);
void wake_by_lifeline(const os::Descriptor& lifeline, const config::Key& key);

// Takes calls until one is signed. That one gets no answer, so its caller tries again.
class WakeListener {
 public:
  WakeListener(const config::Key& key, const std::vector<os::Descriptor>& node_listeners,
               const os::Descriptor& local_ranks_listener, const os::Descriptor& wake_fd);

  void listen_to(const os::Descriptor& lifeline);
  // Returns after a signed call, or once `wake_fd` is readable.
  void wait() { context_.run(); }

 private:
  Coroutine<> hear_handshake(std::shared_ptr<Socket> socket);
  Coroutine<> hear_leader(std::shared_ptr<Socket> socket);
  Coroutine<> hear_lifeline(os::Descriptor lifeline);
  Coroutine<> hear_own_process(os::Descriptor wake_fd);

  const config::Key key_;
  Acceptor node_calls_{[this](auto socket) { return hear_handshake(std::move(socket)); }};
  Acceptor leader_calls_{[this](auto socket) { return hear_leader(std::move(socket)); }};
  asio::io_context context_{1};
};

}  // namespace gridcast::bootstrap
