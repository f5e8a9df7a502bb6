// Admin requests to this machine's nodes, made off the launcher's thread since a node may be slow.
#pragma once

#include <asio/io_context.hpp>
#include <asio/thread_pool.hpp>
#include <functional>

#include "bootstrap/admin.hpp"

namespace gridcast::launch {

class AdminClient {
 public:
  using Done = std::function<void(const std::vector<bootstrap::AdminReply>&)>;

  AdminClient(asio::io_context& io, std::vector<config::NodeAddress> addresses,
              const config::Key& key);

  // From now on, only the nodes of this run answer.
  void name_run(config::RunId run) { run_ = run; }
  void use(std::vector<config::NodeAddress> addresses);
  // Errands run in order, and `done` runs on the launcher's thread.
  void ask(std::vector<bootstrap::AdminQuestion> questions, Done done);

 private:
  asio::io_context& io_;
  std::vector<config::NodeAddress> addresses_;
  config::Key key_;
  config::RunId run_ = config::RunId::none;
  asio::thread_pool worker_{1};
};

}  // namespace gridcast::launch
