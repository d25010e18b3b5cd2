// What lies under one of libmicrohttpd's connections.
#pragma once

#include <gnutls/gnutls.h>
#include <microhttpd.h>

namespace tw::api {

inline int socket_of(MHD_Connection* connection) {
  return MHD_get_connection_info(connection, MHD_CONNECTION_INFO_CONNECTION_FD)->connect_fd;
}

inline gnutls_session_t session_of(MHD_Connection* connection) {
  return static_cast<gnutls_session_t>(
      MHD_get_connection_info(connection, MHD_CONNECTION_INFO_GNUTLS_SESSION)->tls_session);
}

}  // namespace tw::api
