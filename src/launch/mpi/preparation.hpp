// One run of the command of --prepare, or of the check that it has asked for. It is killed with
// this object.
#pragma once

#include "launch/host/held_place.hpp"
#include "launch/process/child.hpp"

namespace gridcast::launch {

class Preparation {
 public:
  Preparation(asio::io_context& io, const std::string& command, std::uint64_t run);

  // One of these two, until it has ended.
  std::optional<PlaceFacts::Prepared> collect();
  std::optional<Exit> collect_exit() { return process_.collect(); }

  int group() const { return process_.pid(); }
  // A model may stop short with code 0. The command that knows its files can name another, which
  // fails unless the model has made its last step. Empty if it has not.
  const std::string& check_of_end() const { return check_of_end_; }

 private:
  void take(OutputStream stream, std::string_view line);

  std::string last_line_;
  std::string check_of_end_;
  Child process_;
};

}  // namespace gridcast::launch
