#include "launch/cluster/switchboard.hpp"

#include <fmt/format.h>

#include <asio/post.hpp>

#include "launch/cluster/hosts.hpp"
#include "os/blocked_signals.hpp"
#include "os/unavailable.hpp"

namespace gridcast::launch {
namespace {

using asio::ip::tcp;

LauncherChannel::Receiver receiver_of(const ConnectionEnd& end) {
  return [receive = end.receive](auto message) { receive(message, Time::clock::now()); };
}

LauncherChannel::Source source_of(const ConnectionEnd& end) {
  return [next = end.next] { return next(Time::clock::now()); };
}

}  // namespace

Switchboard::Switchboard(asio::io_context& io, const config::Key& key,
                         std::function<config::HostPort(std::size_t)> address_of, bool looks_up)
    : io_(io), key_(key), address_of_(std::move(address_of)) {
  const os::BlockedSignals blocked;  // The threads inherit this.
  if (looks_up) resolver_.emplace(2);
}

void Switchboard::listen(const config::HostPort& address, Answer answer) try {
  acceptor_ = {io_, tcp::endpoint(asio::ip::make_address(address.host), address.port)};
  answer_ = std::move(answer);
  accept();
} catch (const std::system_error& error) {
  const std::string why = fmt::format(
      "cannot listen on {}: {}; check --machine, end an earlier job with `gridcast "
      "stop`, or choose another --port",
      address.text(), error.code().message());
  // An address may go with its link.
  if (error.code().value() == EADDRNOTAVAIL) throw os::Unavailable(why);
  throw config::PortTaken(why);
}

void Switchboard::accept() {
  acceptor_.async_accept([this](asio::error_code error, tcp::socket socket) {
    if (!acceptor_.is_open()) return;
    if (error) {  // Such as a lack of descriptors.
      pause_.expires_after(std::chrono::milliseconds(50));
      return pause_.async_wait([this](asio::error_code) { accept(); });
    }
    const auto channel = std::make_shared<LauncherChannel>(std::move(socket), key_);
    const ConnectionEnd end = answer_(channel);
    channel->accept(receiver_of(end), source_of(end));
    accept();
  });
}

std::shared_ptr<PeerConnection> Switchboard::call(std::size_t machine, ConnectionEnd end) {
  const auto channel = std::make_shared<LauncherChannel>(tcp::socket(io_), key_);
  const config::HostPort to = address_of_(machine);
  const auto dial = [channel, end = std::move(end), to](const std::optional<std::string>& address) {
    if (!address || !channel->open()) return channel->close();
    channel->call({asio::ip::make_address(*address), to.port}, receiver_of(end), source_of(end));
  };
  if (!resolver_) return dial(to.host), channel;
  asio::post(*resolver_, [&io = io_, dial, to] {
    asio::post(io, std::bind_front(dial, look_up_address(to.host)));
  });
  return channel;
}

}  // namespace gridcast::launch
