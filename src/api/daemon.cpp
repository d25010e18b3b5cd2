#include "api/daemon.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <gnutls/abstract.h>
#include <microhttpd.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/resource.h>

#include <algorithm>

#include "api/request_head.h"
#include "api/routes.h"
#include "net/clock.h"
#include "net/descriptor.h"
#include "net/socket_address.h"

namespace tw::api {
namespace {

/// Closing on a client that is still sending can destroy the response on its way, so up to this much of
/// an unwanted body is read first.
constexpr std::size_t kDroppedBytesMax = 16 * kBodyBytesMax;
/// How long a client may keep us waiting before it can lose its place to another.
constexpr Duration kGrace = 1s;
constexpr Duration kSweepPeriod = 100ms;
/// The kernel would otherwise take megabytes of an unread response, which no budget of ours would see.
constexpr int kUnsentBytesMax = 64 << 10;
constexpr Duration kHandshakePatience = 2ms;
constexpr std::size_t kChunkBytes = 16U << 10;
/// Of what a client offers we choose the cheapest, which are as sound as the rest: see
/// journal/http-server.md.
constexpr const char* kTlsPriorities =
    "NORMAL:-VERS-TLS1.0:-VERS-TLS1.1:%SERVER_PRECEDENCE:-CIPHER-ALL:+AES-128-GCM:+CHACHA20-POLY1305:+AES-"
    "256-GCM:+AES-128-CBC:+AES-256-CBC:-GROUP-ALL:+GROUP-X25519:+GROUP-SECP256R1:+GROUP-ALL";

/// The disk and the games must never find the file descriptors used up.
unsigned affordable_connections() {
  rlimit descriptors{};
  net::checked(getrlimit(RLIMIT_NOFILE, &descriptors), "getrlimit");
  return static_cast<unsigned>(std::min<rlim_t>(kConnectionsMax, descriptors.rlim_cur / 2));
}

int socket_of(MHD_Connection* connection) {
  return MHD_get_connection_info(connection, MHD_CONNECTION_INFO_CONNECTION_FD)->connect_fd;
}

/// The library misses a client's close that arrives together with its last bytes. This signals it again.
void repeat_hang_up(MHD_Connection* connection) {
  pollfd watched{socket_of(connection), POLLRDHUP};
  if (poll(&watched, 1, 0) > 0) shutdown(watched.fd, SHUT_RD);
}

HttpResponse too_full() {
  return come_back(kUnavailable, "this relay holds too many unfinished requests and unread responses",
                   kGrace);
}

MHD_Result send(MHD_Connection* connection, const HttpResponse& response, MHD_Response* body) {
  const std::unique_ptr<MHD_Response, void (*)(MHD_Response*)> out(body, MHD_destroy_response);
  if (!out) return MHD_NO;
  MHD_add_response_header(out.get(), "Content-Type", response.content_type.c_str());
  MHD_add_response_header(out.get(), "X-Content-Type-Options", "nosniff");
  MHD_add_response_header(out.get(), "Cache-Control", "no-store");
  for (const auto& [name, value] : response.headers)
    MHD_add_response_header(out.get(), name.c_str(), value.c_str());
  return MHD_queue_response(connection, response.status, out.get());
}

}  // namespace

/// What the library calls. Returning MHD_NO closes the connection.
struct Daemon::Callbacks {
  static void on_connection(void* daemon, MHD_Connection* connection, void** /*state*/,
                            MHD_ConnectionNotificationCode event) {
    if (event == MHD_CONNECTION_NOTIFY_STARTED) {
      static_cast<Daemon*>(daemon)->opened(connection);
    } else {
      static_cast<Daemon*>(daemon)->closed(connection);
    }
  }

  /// Comes for the head, for each piece of the body, at the body's end, and again after respond().
  static MHD_Result on_request(void* self, MHD_Connection* connection, const char* path, const char* method,
                               const char* version, const char* piece, std::size_t* piece_bytes,
                               void** state) {
    Daemon& daemon = *static_cast<Daemon*>(self);
    if (*state == nullptr) {
      Exchange& exchange = daemon.begin(connection, read_head(connection, method, path));
      *state = &exchange;
      if (const std::optional<std::string_view> fault = fault_of_head(connection, version)) {
        exchange.response = with_header(error_response(kInvalidRequest, *fault), "Connection", "close");
      } else if (declared_body_bytes(connection) <= kDroppedBytesMax) {
        return MHD_YES;
      }
      if (!exchange.response) exchange.response = body_too_large();
      return answer(daemon, exchange);
    }
    Exchange& exchange = *static_cast<Exchange*>(*state);
    if (*piece_bytes != 0) return take(daemon, exchange, {piece, std::exchange(*piece_bytes, 0)});
    if (!exchange.response) {
      daemon.hold(daemon.connections_.at(connection), 0);
      exchange.response = daemon.handler_.handle(exchange.key, std::exchange(exchange.request, {}));
    }
    if (exchange.response)
      return exchange.response->sequel ? stream(daemon, exchange) : answer(daemon, exchange);
    suspend(daemon, connection);
    return MHD_YES;
  }

  static void suspend(Daemon& daemon, MHD_Connection* connection) {
    daemon.connections_.at(connection).awaited_since = kNever;
    MHD_suspend_connection(connection);
  }

  /// The exchange outlives the library's use of the body.
  static MHD_Result answer(Daemon& daemon, Exchange& exchange) {
    HttpResponse& response = *exchange.response;
    daemon.await_client(exchange.connection, response.body.size());
    return send(
        exchange.connection, response,
        MHD_create_response_from_buffer(response.body.size(), response.body.data(), MHD_RESPMEM_PERSISTENT));
  }

  static MHD_Result stream(Daemon& daemon, Exchange& exchange) {
    if (daemon.streams_ >= kStreamsMax) {
      exchange.response = come_back(kUnavailable, "this relay has too many downloads open", 1s);
      return answer(daemon, exchange);
    }
    ++daemon.streams_;
    exchange.streamed_by = &daemon;
    return send(
        exchange.connection, *exchange.response,
        MHD_create_response_from_callback(MHD_SIZE_UNKNOWN, kChunkBytes, &on_body, &exchange, nullptr));
  }

  /// An error leaves out the last chunk, which tells the client that the body is not whole.
  static ssize_t on_body(void* state, std::uint64_t /*offset*/, char* buffer, std::size_t room) {
    Exchange& exchange = *static_cast<Exchange*>(state);
    HttpResponse& part = *exchange.response;
    if (part.status != MHD_HTTP_OK) return MHD_CONTENT_READER_END_WITH_ERROR;
    if (const std::size_t copied = part.body.copy(buffer, room, exchange.sent_bytes); copied > 0) {
      exchange.streamed_by->await_client(exchange.connection, part.body.size());
      exchange.sent_bytes += copied;
      return static_cast<ssize_t>(copied);
    }
    if (!part.sequel) return MHD_CONTENT_READER_END_OF_STREAM;
    if (!exchange.streamed_by->handler_.go_on(exchange.key, std::move(*part.sequel)))
      return MHD_CONTENT_READER_END_WITH_ERROR;
    suspend(*exchange.streamed_by, exchange.connection);
    return 0;
  }

  static MHD_Result take(Daemon& daemon, Exchange& exchange, std::string_view piece) {
    exchange.body_bytes += piece.size();
    if (!exchange.response && exchange.body_bytes > kBodyBytesMax) exchange.response = body_too_large();
    if (!exchange.response && daemon.is_full()) exchange.response = too_full();
    if (exchange.response) {
      std::string{}.swap(exchange.request.body);
    } else if (exchange.request.method == "POST") {
      exchange.request.body += piece;
    }
    daemon.hold(daemon.connections_.at(exchange.connection), exchange.request.body.size());
    return exchange.body_bytes <= kDroppedBytesMax ? MHD_YES : MHD_NO;
  }

  static void on_completed(void* self, MHD_Connection* connection, void** state,
                           MHD_RequestTerminationCode /*how*/) {
    if (*state == nullptr) return;
    Daemon& daemon = *static_cast<Daemon*>(self);
    const Exchange& exchange = *static_cast<Exchange*>(std::exchange(*state, nullptr));
    if (exchange.streamed_by != nullptr) --daemon.streams_;
    daemon.exchanges_.erase(RequestKey{exchange.key});
    daemon.await_client(connection, 0);
    daemon.connections_.at(connection).in_exchange = false;
  }

  /// The library wants a source of certificates, but opened() gives each connection its own.
  static int no_certificate(gnutls_session_t, const gnutls_datum_t*, int, const gnutls_pk_algorithm_t*, int,
                            gnutls_pcert_st**, unsigned*, gnutls_privkey_t*) {
    return -1;
  }
};

Daemon::Daemon(const net::Descriptor& listener, unsigned sharers,
               std::shared_ptr<const Certificate> certificate, Handler& handler)
    : handler_(handler),
      certificate_(std::move(certificate)),
      connections_max_(affordable_connections() / sharers),
      held_bytes_max_(kHeldBytesMax / sharers) {
  // clang-format off
  daemon_ = MHD_start_daemon(
      MHD_USE_EPOLL | MHD_ALLOW_SUSPEND_RESUME | (certificate_ ? MHD_USE_TLS : 0), 0, nullptr, nullptr,
      &Callbacks::on_request, this,
      MHD_OPTION_LISTEN_SOCKET, net::checked(fcntl(listener.get(), F_DUPFD_CLOEXEC, 0), "fcntl"),
      MHD_OPTION_CONNECTION_LIMIT, connections_max_,
      MHD_OPTION_CONNECTION_MEMORY_LIMIT, kHeadBytesMax,
      MHD_OPTION_CONNECTION_TIMEOUT, static_cast<unsigned>(kIdleTimeout.count()),
      MHD_OPTION_NOTIFY_CONNECTION, &Callbacks::on_connection, this,
      MHD_OPTION_NOTIFY_COMPLETED, &Callbacks::on_completed, this,
      MHD_OPTION_HTTPS_CERT_CALLBACK, &Callbacks::no_certificate,
      MHD_OPTION_HTTPS_PRIORITIES, kTlsPriorities,
      MHD_OPTION_END);
  // clang-format on
  if (daemon_ == nullptr) throw std::runtime_error("cannot start the HTTP server");
}

Daemon::~Daemon() {
  MHD_stop_daemon(daemon_);
}

int Daemon::descriptor() const {
  return MHD_get_daemon_info(daemon_, MHD_DAEMON_INFO_EPOLL_FD)->epoll_fd;
}

Duration Daemon::patience() const {
  MHD_UNSIGNED_LONG_LONG wait_ms = 0;
  const Duration most = is_crowded() || connections_.size() >= connections_max_ ? kSweepPeriod : kGrace;
  if (MHD_get_timeout(daemon_, &wait_ms) == MHD_NO) return most;
  // The library says never to wait while any handshake waits for its client. What that sends wakes us anyway.
  const Duration least = certificate_ && unused_connections_ > 0 ? kHandshakePatience : Duration{};
  return std::clamp<Duration>(std::chrono::milliseconds(wait_ms), least, most);
}

void Daemon::run() {
  close_stalled();
  // At its limit the library stops listening, and only starts again in the turn after one has closed.
  const bool was_full = connections_.size() >= connections_max_;
  MHD_run(daemon_);
  if (was_full) MHD_run(daemon_);
}

void Daemon::respond(RequestKey key, HttpResponse response) {
  Exchange& exchange = exchanges_.at(key);  // The library never closes a suspended connection.
  hold(connections_.at(exchange.connection), response.body.size());
  exchange.response = std::move(response);
  exchange.sent_bytes = 0;
  MHD_resume_connection(exchange.connection);
}

bool Daemon::refuse_if_full(RequestKey key) {
  const Exchange& exchange = exchanges_.at(key);
  if (!is_full() || !exchange.only_reads || exchange.streamed_by != nullptr) return false;
  respond(key, too_full());
  return true;
}

void Daemon::opened(MHD_Connection* connection) {
  connections_[connection] = {certificate_, net::now()};
  ++unused_connections_;
  if (!certificate_) return;
  void* session = MHD_get_connection_info(connection, MHD_CONNECTION_INFO_GNUTLS_SESSION)->tls_session;
  gnutls_credentials_set(static_cast<gnutls_session_t>(session), GNUTLS_CRD_CERTIFICATE,
                         certificate_->credentials());
}

void Daemon::closed(MHD_Connection* connection) {
  hold(connections_.at(connection), 0);
  unused_connections_ -= connections_.at(connection).used ? 0 : 1;
  connections_.erase(connection);
}

void Daemon::await_client(MHD_Connection* connection, std::size_t bytes) {
  Connection& state = connections_.at(connection);
  state.awaited_since = net::now();
  hold(state, bytes);
}

void Daemon::hold(Connection& connection, std::size_t bytes) {
  held_bytes_ += bytes - std::exchange(connection.held_bytes, bytes);
}

/// Otherwise clients that say nothing, or say it slowly, or do not listen, could keep every backend out. The
/// library's own time-out starts again at every byte.
void Daemon::close_stalled() {
  const Instant now = net::now();
  if (now < next_sweep_) return;
  next_sweep_ = now + kSweepPeriod;

  std::vector<std::pair<MHD_Connection*, Connection*>> stalled;
  for (auto& [connection, state] : connections_) {
    if (!state.closing && now - state.awaited_since >= kGrace) stalled.emplace_back(connection, &state);
  }
  std::ranges::sort(stalled, {}, [](const auto& one) {
    return std::pair{one.second->has_token, one.second->awaited_since};
  });

  // Enough goes that the next few in line need not wait for another sweep.
  std::size_t places_wanted = connections_.size() >= connections_max_ ? connections_max_ / 8 + 1 : 0;
  std::size_t bytes_wanted = is_crowded() ? held_bytes_ - held_bytes_max_ / 2 : 0;
  for (const auto& [connection, state] : stalled) {
    if (state->held_bytes != 0) repeat_hang_up(connection);
    const bool overdue = state->in_exchange && now - state->awaited_since > kTransferTimeout;
    if (!overdue && places_wanted == 0 && (bytes_wanted == 0 || state->held_bytes == 0)) continue;
    places_wanted -= std::min<std::size_t>(places_wanted, 1);
    bytes_wanted -= std::min(bytes_wanted, state->held_bytes);
    state->closing = true;
    shutdown(socket_of(connection), SHUT_RDWR);
  }
}

Daemon::Exchange& Daemon::begin(MHD_Connection* connection, HttpRequest head) {
  Connection& state = connections_.at(connection);
  if (!std::exchange(state.used, true)) --unused_connections_;
  Handler::Screening screening = handler_.screen(head);
  state.has_token = state.has_token || screening.has_token;
  state.in_exchange = true;
  state.awaited_since = net::now();
  // Health checks need no token and little room, and must still be answered.
  const bool only_reads = screening.has_token && head.method == "GET";
  if (only_reads && is_full() && !screening.refusal) screening.refusal = too_full();
  const RequestKey key = next_key_++;
  return exchanges_[key] = {.key = key,
                            .connection = connection,
                            .request = std::move(head),
                            .only_reads = only_reads,
                            .response = std::move(screening.refusal)};
}

/// Ours and not the library's, so that a failure has a cause and a restart finds its port free.
net::Descriptor listen_on(const Address& address) {
  const std::string what = "cannot serve the API on " + address.to_string();
  const auto local = net::SocketAddress::of(address);
  net::Descriptor listener(
      net::checked(socket(local.any.sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), what));
  const auto set = [&](int level, int option, int value) {
    net::checked(setsockopt(listener.get(), level, option, &value, sizeof value), what);
  };
  set(SOL_SOCKET, SO_REUSEADDR, 1);
  set(IPPROTO_TCP, TCP_NOTSENT_LOWAT, kUnsentBytesMax);
  if (!address.is_v4()) set(IPPROTO_IPV6, IPV6_V6ONLY, 0);
  net::checked(bind(listener.get(), &local.any, local.size()), what);
  net::checked(listen(listener.get(), kConnectionsMax), what);
  return listener;
}

std::uint16_t port_of(const net::Descriptor& socket) {
  net::SocketAddress local{};
  socklen_t size = sizeof local;
  net::checked(getsockname(socket.get(), &local.any, &size), "getsockname");
  return local.address().port;
}

HttpResponse body_too_large() {
  return error_response(kTooLarge, fmt::format("a body may have up to {} bytes", kBodyBytesMax));
}

}  // namespace tw::api
