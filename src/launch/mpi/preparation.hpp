// One run of the command of --prepare. It is killed with this object.
#pragma once

#include "launch/host/held_place.hpp"
#include "launch/process/child.hpp"

namespace gridcast::launch {

class Preparation {
 public:
  Preparation(asio::io_context& io, const std::string& command, std::uint64_t run);

  std::optional<PlaceFacts::Prepared> collect();  // Once, when it has ended.
  int group() const { return process_.pid(); }

 private:
  void take(OutputStream stream, std::string_view line);

  std::string last_line_;
  Child process_;
};

}  // namespace gridcast::launch
