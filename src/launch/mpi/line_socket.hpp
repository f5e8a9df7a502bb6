// The launcher's end of a pair of sockets, on which it trades lines with one of its processes.
#pragma once

#include <asio/io_context.hpp>
#include <asio/local/stream_protocol.hpp>
#include <deque>
#include <functional>
#include <memory>

#include "os/descriptor.hpp"

namespace gridcast::launch {

class LineSocket : public std::enable_shared_from_this<LineSocket> {
 public:
  explicit LineSocket(asio::io_context& io) : socket_(io) {}

  // Returns the process's end. Its number is above those that shell scripts use.
  os::Descriptor open();
  // It blocks, and so is only for a first line. Empty if that does not come in time.
  std::string read_now(std::chrono::seconds patience);
  // Lines come without their newline.
  void follow(std::function<void(const std::string&)> hear, std::function<void()> closed = {});
  void send(std::string line);

 private:
  void read_next();
  void write_next();
  std::string take_line(std::size_t size);

  asio::local::stream_protocol::socket socket_;
  std::function<void(const std::string&)> hear_;
  std::function<void()> closed_;
  std::string unread_;
  std::deque<std::string> unsent_;
};

}  // namespace gridcast::launch
