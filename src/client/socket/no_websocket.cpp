// For a build without the libraries that websocket.cpp needs.
#include "client/channel.h"

tw::client::Dialer tw::client::standard_dialer() {
  return {};
}
