#include "launch/process/admin_client.hpp"

#include <asio/post.hpp>

namespace gridcast::launch {

AdminClient::AdminClient(asio::io_context& io, std::vector<config::NodeAddress> addresses,
                         const config::Key& key)
    : io_(io), addresses_(std::move(addresses)), key_(key) {}

void AdminClient::use(std::vector<config::NodeAddress> addresses) {
  asio::post(worker_, [this, addresses = std::move(addresses)] { addresses_ = addresses; });
}

void AdminClient::ask(std::vector<bootstrap::AdminQuestion> questions, Done done) {
  constexpr Duration kPatience = std::chrono::seconds(1);
  asio::post(worker_,
             [=, this, run = run_, questions = std::move(questions), done = std::move(done)] {
               auto replies = bootstrap::ask_nodes(addresses_, key_, questions, kPatience, {run});
               asio::post(io_, [done, replies = std::move(replies)] { done(replies); });
             });
}

}  // namespace gridcast::launch
