//! These tests use a directory, or the S3 server that `.ci/with-s3` starts.

mod damage;
mod faults;
mod fragments;
mod index_proofs;
mod inventory;
mod location;
mod lookup;
mod object_lock;
mod slow_uploads;
mod support;
mod tails;
mod verification;
