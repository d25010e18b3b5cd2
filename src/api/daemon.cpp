#include "api/daemon.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <gnutls/abstract.h>
#include <microhttpd.h>
#include <sys/resource.h>

#include <algorithm>
#include <cstdlib>

#include "api/routes.h"
#include "net/clock.h"
#include "net/descriptor.h"
#include "net/socket_address.h"

namespace tw::api {
namespace {

/// Closing on a client that is still sending can destroy the response on its way, so up to this much of
/// an unwanted body is read first.
constexpr std::size_t kDroppedBytesMax = 16 * kBodyBytesMax;
/// How long a new connection may take to show a token before it can lose its place to another.
constexpr Duration kStrangerGrace = 1s;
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

const char* header(MHD_Connection* connection, const char* name) {
  const char* value = MHD_lookup_connection_value(connection, MHD_HEADER_KIND, name);
  return value == nullptr ? "" : value;
}

HttpRequest read_head(MHD_Connection* connection, const char* method, const char* path) {
  HttpRequest head{.method = method, .path = path, .authorization = header(connection, "Authorization")};
  const auto add = [](void* request, MHD_ValueKind /*kind*/, const char* name, const char* value) {
    static_cast<HttpRequest*>(request)->query[name] = value == nullptr ? "" : value;
    return MHD_YES;
  };
  MHD_get_connection_values(connection, MHD_GET_ARGUMENT_KIND, add, &head);
  return head;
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

MHD_Result send(MHD_Connection* connection, HttpResponse& response) {
  return send(
      connection, response,
      MHD_create_response_from_buffer(response.body.size(), response.body.data(), MHD_RESPMEM_MUST_COPY));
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
                               const char* /*version*/, const char* piece, std::size_t* piece_bytes,
                               void** state) {
    Daemon& daemon = *static_cast<Daemon*>(self);
    if (*state == nullptr) {
      Exchange& exchange = daemon.begin(connection, read_head(connection, method, path));
      *state = &exchange;
      if (std::strtoull(header(connection, "Content-Length"), nullptr, 10) <= kDroppedBytesMax)
        return MHD_YES;
      return send(connection,
                  exchange.response ? *exchange.response : exchange.response.emplace(body_too_large()));
    }
    Exchange& exchange = *static_cast<Exchange*>(*state);
    if (*piece_bytes != 0) return take(exchange, {piece, std::exchange(*piece_bytes, 0)});
    if (!exchange.response)
      exchange.response = daemon.handler_.handle(exchange.key, std::exchange(exchange.request, {}));
    if (exchange.response && exchange.response->sequel) return stream(daemon, exchange);
    if (exchange.response) return send(connection, *exchange.response);
    MHD_suspend_connection(connection);
    return MHD_YES;
  }

  static MHD_Result stream(Daemon& daemon, Exchange& exchange) {
    if (daemon.streams_ >= kStreamsMax) {
      exchange.response = come_back(kUnavailable, "this relay has too many downloads open", 1s);
      return send(exchange.connection, *exchange.response);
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
      exchange.sent_bytes += copied;
      return static_cast<ssize_t>(copied);
    }
    if (!part.sequel) return MHD_CONTENT_READER_END_OF_STREAM;
    if (!exchange.streamed_by->handler_.go_on(exchange.key, std::move(*part.sequel)))
      return MHD_CONTENT_READER_END_WITH_ERROR;
    MHD_suspend_connection(exchange.connection);
    return 0;
  }

  static MHD_Result take(Exchange& exchange, std::string_view piece) {
    exchange.body_bytes += piece.size();
    if (!exchange.response && exchange.body_bytes > kBodyBytesMax) exchange.response = body_too_large();
    if (!exchange.response && exchange.request.method == "POST") exchange.request.body += piece;
    return exchange.body_bytes <= kDroppedBytesMax ? MHD_YES : MHD_NO;
  }

  static void on_completed(void* daemon, MHD_Connection* /*connection*/, void** state,
                           MHD_RequestTerminationCode /*how*/) {
    if (*state == nullptr) return;
    const Exchange& exchange = *static_cast<Exchange*>(std::exchange(*state, nullptr));
    if (exchange.streamed_by != nullptr) --exchange.streamed_by->streams_;
    static_cast<Daemon*>(daemon)->exchanges_.erase(RequestKey{exchange.key});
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
      connections_max_(affordable_connections() / sharers) {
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
  if (MHD_get_timeout(daemon_, &wait_ms) == MHD_NO) return kStrangerGrace;
  // The library says never to wait while any handshake waits for its client. What that sends wakes us anyway.
  const Duration least = certificate_ && unused_connections_ > 0 ? kHandshakePatience : Duration{};
  return std::clamp<Duration>(std::chrono::milliseconds(wait_ms), least, kStrangerGrace);
}

void Daemon::run() {
  make_room();
  // At its limit the library stops listening, and only starts again in the turn after one has closed.
  const bool was_full = connections_.size() >= connections_max_;
  MHD_run(daemon_);
  if (was_full) MHD_run(daemon_);
}

void Daemon::respond(RequestKey key, HttpResponse response) {
  Exchange& exchange = exchanges_.at(key);  // The library never closes a suspended connection.
  exchange.response = std::move(response);
  exchange.sent_bytes = 0;
  MHD_resume_connection(exchange.connection);
}

void Daemon::opened(MHD_Connection* connection) {
  connections_[connection] = {certificate_, strangers_.insert(strangers_.end(), {connection, net::now()})};
  ++unused_connections_;
  if (!certificate_) return;
  void* session = MHD_get_connection_info(connection, MHD_CONNECTION_INFO_GNUTLS_SESSION)->tls_session;
  gnutls_credentials_set(static_cast<gnutls_session_t>(session), GNUTLS_CRD_CERTIFICATE,
                         certificate_->credentials());
}

void Daemon::closed(MHD_Connection* connection) {
  unlist_stranger(connection);
  unused_connections_ -= connections_.at(connection).used ? 0 : 1;
  connections_.erase(connection);
}

void Daemon::unlist_stranger(MHD_Connection* connection) {
  if (const auto place = std::exchange(connections_.at(connection).stranger, std::nullopt))
    strangers_.erase(*place);
}

/// Otherwise connections that say nothing, or say it slowly, could keep every backend out.
void Daemon::make_room() {
  if (connections_.size() < connections_max_) return;
  const Instant overdue = net::now() - kStrangerGrace;
  while (!strangers_.empty() && strangers_.front().since <= overdue) {
    MHD_Connection* connection = strangers_.front().connection;
    shutdown(MHD_get_connection_info(connection, MHD_CONNECTION_INFO_CONNECTION_FD)->connect_fd, SHUT_RDWR);
    unlist_stranger(connection);
  }
}

Daemon::Exchange& Daemon::begin(MHD_Connection* connection, HttpRequest head) {
  if (!std::exchange(connections_.at(connection).used, true)) --unused_connections_;
  Handler::Screening screening = handler_.screen(head);
  if (screening.has_token) unlist_stranger(connection);
  const RequestKey key = next_key_++;
  return exchanges_[key] = {.key = key,
                            .connection = connection,
                            .request = std::move(head),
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
