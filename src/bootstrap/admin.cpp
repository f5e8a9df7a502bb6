#include "bootstrap/admin.hpp"

#include <asio/co_spawn.hpp>
#include <asio/detached.hpp>

#include "bootstrap/handshake.hpp"

namespace gridcast::bootstrap {
namespace {

Coroutine<AdminReply> ask(const config::HostPort& address, const config::Key& key,
                          const AdminQuestion& question, Duration timeout,
                          const Addressee& addressee) {
  AdminReply reply;
  try {
    Socket socket = co_await connect_to(address, timeout);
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
