// What turns a socket whose handshake is done into a PeerSocket.
#pragma once

#include "bootstrap/handshake.hpp"
#include "transport/connection.hpp"

namespace gridcast::bootstrap {

bool is_local(const Socket& socket);
void tune_tcp(Socket& socket, const config::Settings& settings);

// Over a unix socket, both ends trade the files of their inlets. TCP is tuned for a link, and
// gets its keys.
Coroutine<transport::PeerSocket> set_up_line(Socket& socket, const Handshake& handshake,
                                             std::uint64_t other_machine,
                                             const config::Settings& settings);

}  // namespace gridcast::bootstrap
