// What turns a socket whose handshake is done into a Line.
#pragma once

#include "runtime/connection.hpp"
#include "runtime/handshake.hpp"

namespace gridcast::runtime {

bool is_local(const Socket& socket);
void tune_tcp(Socket& socket, const Settings& settings);

// Over a unix socket, both ends trade the files of their inlets. TCP is tuned for a link, and
// gets its keys.
Task<Line> set_up_line(Socket& socket, const Handshake& handshake, std::uint64_t other_machine,
                       const Settings& settings);

}  // namespace gridcast::runtime
