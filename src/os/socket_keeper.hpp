// Holds TCP sockets where no child inherits them, however it is made: in the table of descriptors
// of a thread that shares it with no other. So they close when this process ends or calls exec().
//
// Only then does the far end see an orderly close. A socket that is given up sooner is reset.
#pragma once

#include <memory>
#include <thread>

#include "os/descriptor.hpp"

namespace gridcast::os {

// Whether closing it resets the connection.
void reset_on_close(int socket, bool resets = true);

class SocketKeeper {
 public:
  static constexpr std::uint8_t kPlaces = 4;

  // Null without a thread or descriptors to spare, and before Linux 5.9.
  static std::unique_ptr<SocketKeeper> make();
  ~SocketKeeper();

  // It replaces the one in that place. It must have nothing unread, and be sent nothing more.
  void keep(std::uint8_t place, Descriptor socket);

 private:
  SocketKeeper() = default;

  Descriptor line_;
  std::thread thread_;
};

}  // namespace gridcast::os
