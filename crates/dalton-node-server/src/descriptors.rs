//! Dividing the process's file descriptors between its ports, so that no flood of connections can
//! take those that storage needs: without one, the node stops.

use dalton_admission::EXTRA_DESCRIPTOR_COUNT;
use dalton_network::MAX_SOCKET_COUNT;
use dalton_node_runtime::NodeError;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::operator_port;

/// For files, runtimes and requests to an object store.
const BASE_DESCRIPTOR_COUNT: usize = 224;
/// A name lookup, and a query connection for configuration proofs.
const DESCRIPTORS_PER_PEER: usize = 4;
/// An archive node's query connection and stream.
const ARCHIVE_DESCRIPTORS_PER_VALIDATOR: usize = 2;
/// The client, HTTP and operator ports.
const LISTENER_COUNT: usize = 3;
const MIN_CONNECTION_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConnectionLimits {
    pub client_count: usize,
    pub http_count: usize,
    /// The sockets that this node opens to validators.
    validator_socket_count: usize,
}

impl ConnectionLimits {
    pub fn for_validator(client_count: usize, http_count: usize, validator_count: usize) -> Self {
        Self {
            client_count,
            http_count,
            validator_socket_count: MAX_SOCKET_COUNT + DESCRIPTORS_PER_PEER * validator_count,
        }
    }

    pub fn for_archive(count_per_port: usize, has_http: bool, validator_count: usize) -> Self {
        Self {
            client_count: count_per_port,
            http_count: count_per_port * usize::from(has_http),
            validator_socket_count: ARCHIVE_DESCRIPTORS_PER_VALIDATOR * validator_count,
        }
    }

    /// Raises the process's limit on open files as far as it may, and lowers `self` to fit.
    pub fn fit_to_process(self) -> Result<Self, NodeError> {
        let required_count = self.count_descriptors();
        let maximum = getrlimit(Resource::Nofile).maximum;
        let current = maximum.or(Some(required_count as u64));
        // After a failure, the old limit applies.
        let _ = setrlimit(Resource::Nofile, Rlimit { current, maximum });
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) as usize;
        let fitted = self.fit_to_limit(descriptor_limit)?;
        if fitted != self {
            tracing::warn!(
                "the limit of {descriptor_limit} open files allows {} client and {} HTTP \
                 connections; the configured limits need {required_count}",
                fitted.client_count,
                fitted.http_count
            );
        }
        Ok(fitted)
    }

    fn fit_to_limit(mut self, descriptor_limit: usize) -> Result<Self, NodeError> {
        let reserved_count = self.count_descriptors() - self.client_count - self.http_count;
        let required_count = reserved_count + MIN_CONNECTION_COUNT;
        if descriptor_limit < required_count {
            return Err(NodeError::DescriptorLimit { descriptor_limit, required_count });
        }
        // Each port gets half, and what the other does not need.
        let available_count = descriptor_limit - reserved_count;
        self.client_count =
            self.client_count.min(available_count - self.http_count.min(available_count / 2));
        self.http_count = self.http_count.min(available_count - self.client_count);
        Ok(self)
    }

    fn count_descriptors(&self) -> usize {
        BASE_DESCRIPTOR_COUNT
            + LISTENER_COUNT * EXTRA_DESCRIPTOR_COUNT
            + operator_port::MAX_CONNECTION_COUNT
            + self.validator_socket_count
            + self.client_count
            + self.http_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_ports_together_fit_any_limit_at_which_the_node_starts() {
        for limits in [
            ConnectionLimits::for_validator(16_384, 4096, 16),
            ConnectionLimits::for_archive(2048, true, 128),
        ] {
            for descriptor_limit in 1024..30_000 {
                let fitted = limits.fit_to_limit(descriptor_limit).unwrap();
                assert_eq!(
                    fitted.count_descriptors(),
                    descriptor_limit.min(limits.count_descriptors())
                );
                assert!(fitted.client_count.min(fitted.http_count) >= 64, "{fitted:?}");
            }
            assert!(limits.fit_to_limit(BASE_DESCRIPTOR_COUNT + 100).is_err());
        }
    }
}
