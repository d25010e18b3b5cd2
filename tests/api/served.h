// A server on loopback, with the test in the relay's place.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <condition_variable>
#include <mutex>

#include "api/client.h"
#include "api/server.h"
#include "net/descriptor.h"
#include "net/socket_address.h"
#include "tests/api/fixtures.h"

namespace tw::api {

inline Address loopback(std::uint16_t port) {
  return Address::from_v4({127, 0, 0, 1}, port);
}

/// A connection on which the test writes HTTP itself.
class RawConnection {
 public:
  explicit RawConnection(std::uint16_t port, std::uint8_t host = 1)
      : socket_(net::checked(socket(AF_INET, SOCK_STREAM, 0), "socket")) {
    const timeval patience{.tv_sec = 30};
    setsockopt(socket_.get(), SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
    const auto own = net::SocketAddress::of(Address::from_v4({127, 0, 0, host}, 0));
    if (host != 1) net::checked(bind(socket_.get(), &own.any, own.size()), "bind");
    const auto server = net::SocketAddress::of(loopback(port));
    net::checked(connect(socket_.get(), &server.any, server.size()), "connect");
  }

  void write(std::string_view text) const { send(socket_.get(), text.data(), text.size(), MSG_NOSIGNAL); }

  [[nodiscard]] bool is_closed() const {
    char byte = 0;
    return recv(socket_.get(), &byte, 1, MSG_DONTWAIT | MSG_PEEK) == 0;
  }

  /// What the server has said, once it has said anything.
  [[nodiscard]] std::string read_some() const { return read(0); }

  void stop_writing() const { shutdown(socket_.get(), SHUT_WR); }

  /// All that the server says until it closes.
  [[nodiscard]] std::string read(int flags = MSG_WAITALL) const {
    std::string text(1 << 16, '\0');
    text.resize(std::max<ssize_t>(0, recv(socket_.get(), text.data(), text.size(), flags)));
    return text;
  }

 private:
  net::Descriptor socket_;
};

inline std::string head(std::string_view line, std::string_view headers = "") {
  return fmt::format("{} HTTP/1.1\r\nHost: relay\r\nConnection: close\r\nAuthorization: Bearer {}\r\n{}\r\n",
                     line, kOperator, headers);
}

class ServerTest : public testing::Test {
 protected:
  using Done = std::function<void(Reply)>;

  /// Status is answered at once. Other questions are kept for take_questions().
  void start(const Context& context = test_context(), std::uint16_t port = 0) {
    server_.emplace(loopback(port), std::make_shared<Context>(context),
                    [this](const Request& request, Done done) {
                      if (std::holds_alternative<request::Status>(request))
                        return done(reply::Status{.ready = true});
                      const std::scoped_lock lock(mutex_);
                      questions_.push_back(std::move(done));
                      asked_.notify_one();
                    });
  }

  static constexpr rlim_t kFewDescriptors = 64;

  void start_with_few_places() {
    rlimit usual{};
    getrlimit(RLIMIT_NOFILE, &usual);
    const rlimit few{kFewDescriptors, usual.rlim_max};
    setrlimit(RLIMIT_NOFILE, &few);
    start();
    setrlimit(RLIMIT_NOFILE, &usual);
  }

  std::vector<Done> take_questions(std::size_t count) {
    std::unique_lock lock(mutex_);
    EXPECT_TRUE(asked_.wait_for(lock, 30s, [&] { return questions_.size() >= count; }));
    return std::exchange(questions_, {});
  }

  Client client(const std::string& token = kOperator) {
    return Client({.url = fmt::format("http://127.0.0.1:{}/", server_->port()), .token = token});
  }

  std::string exchange(const std::string& request) {
    const RawConnection connection(server_->port());
    connection.write(request);
    return connection.read();
  }

  std::mutex mutex_;
  std::condition_variable asked_;
  std::vector<Done> questions_;
  std::optional<Server> server_;
};

}  // namespace tw::api
