#include "bootstrap/admin.hpp"

#include <asio/co_spawn.hpp>
#include <asio/detached.hpp>

#include "bootstrap/handshake.hpp"

namespace gridcast::bootstrap {
namespace {

Coroutine<Socket> call_node(const config::HostPort& address, const config::Key& key,
                            Duration timeout) {
  try {
    co_return co_await connect_to_node_here(local_admin_name(address, key), Search::usual_name);
  } catch (const std::system_error&) {
    // It is on another machine, or has ended.
  }
  co_return co_await connect_to(address, timeout);
}

Coroutine<AdminReply> ask(const config::HostPort& address, const config::Key& key,
                          const AdminQuestion& question, Duration timeout,
                          const Addressee& addressee) {
  AdminReply reply;
  try {
    Socket socket = co_await call_node(address, key, timeout);
    const SocketTimeout deadline(socket, timeout);
    const Greeting greeting = AdminGreeting{question.node, question.request, addressee};
    reply = Handshake::understand<AdminReply>(co_await greet(socket, key, greeting));
  } catch (const std::system_error& error) {
    const bool silent = error.code() == asio::error::operation_aborted ||
                        error.code() == asio::error::bad_descriptor;
    reply.problem = silent ? "no answer in time" : error.code().message();
  } catch (const HandshakeError& stranger) {
    reply.problem = stranger.what();
  }
  co_return reply;
}

}  // namespace

std::string local_admin_name(const config::HostPort& main, const config::Key& key) {
  return local_name_of("admin " + main.text(), key);
}

std::vector<AdminReply> ask_nodes(std::span<const config::NodeAddress> addresses,
                                  const config::Key& key, std::span<const AdminQuestion> questions,
                                  Duration timeout, const Addressee& addressee) {
  constexpr std::size_t kAtOnce = 512;  // Well under the usual limit of 1,024 open files.
  std::vector<AdminReply> replies(questions.size());
  std::size_t next = 0;
  const auto ask_in_turn = [&]() -> Coroutine<> {
    while (next < questions.size()) {
      const AdminQuestion& question = questions[next];
      AdminReply& reply = replies[next++];
      if (index(question.node) < addresses.size()) {
        reply =
            co_await ask(addresses[index(question.node)].main, key, question, timeout, addressee);
      } else {
        reply.problem = "the address file has no such node";
      }
    }
  };
  asio::io_context context(1);
  for (std::size_t started = 0; started < std::min(kAtOnce, questions.size()); ++started) {
    asio::co_spawn(context, ask_in_turn(), asio::detached);
  }
  context.run();
  return replies;
}

}  // namespace gridcast::bootstrap
