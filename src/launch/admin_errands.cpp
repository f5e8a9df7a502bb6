#include "launch/admin_errands.hpp"

#include <asio/post.hpp>

namespace gridcast::launch {

AdminErrands::AdminErrands(asio::io_context& io, std::vector<runtime::NodeAddress> addresses,
                           const runtime::Key& key)
    : io_(io), addresses_(std::move(addresses)), key_(key) {}

void AdminErrands::ask(std::vector<runtime::AdminQuestion> questions, Done done) {
  constexpr Duration kPatience = std::chrono::seconds(1);
  asio::post(worker_, [=, this, questions = std::move(questions), done = std::move(done)] {
    auto replies = runtime::ask_nodes(addresses_, key_, questions, kPatience);
    asio::post(io_, [done, replies = std::move(replies)] { done(replies); });
  });
}

}  // namespace gridcast::launch
