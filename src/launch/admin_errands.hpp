// Admin requests to this machine's nodes, made off the launcher's thread since a node may be slow.
#pragma once

#include <asio/io_context.hpp>
#include <asio/thread_pool.hpp>
#include <functional>

#include "runtime/admin.hpp"

namespace gridcast::launch {

class AdminErrands {
 public:
  using Done = std::function<void(const std::vector<runtime::AdminReply>&)>;

  AdminErrands(asio::io_context& io, std::vector<runtime::NodeAddress> addresses,
               const runtime::Key& key);

  // Errands run in order, and `done` runs on the launcher's thread.
  void ask(std::vector<runtime::AdminQuestion> questions, Done done);

 private:
  asio::io_context& io_;
  std::vector<runtime::NodeAddress> addresses_;
  runtime::Key key_;
  asio::thread_pool worker_{1};
};

}  // namespace gridcast::launch
