//! A scenario's scheduled upgrade, to a copy of this binary with another peer protocol.

use std::time::Duration;

use anyhow::Result;
use dalton_client::Client;
use dalton_node_runtime::ReleaseStore;
use dalton_simulator::history::ReferenceTime;
use dalton_simulator::plan::Plan;
use dalton_simulator::workload::{AUCTIONEER, derive_account_seed};
use dalton_testnet::{Layout, create_next_build};
use dalton_types::{ConfigurationChange, PrivateKey, Release};
use tokio::time::sleep;

use super::get_duration_until;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Upgrade {
    layout: Layout,
    operator: PrivateKey,
    release: Release,
    submission_s: u32,
}

impl Upgrade {
    /// Returns `None` if the scenario has no upgrade.
    pub(super) fn stage_next_build(plan: &Plan, layout: &Layout) -> Result<Option<Self>> {
        let Some(submission_s) = plan.scenario.upgrade_s else { return Ok(None) };
        let binary = layout.get_directory().join("next-build");
        let release = create_next_build(&std::env::current_exe()?, &binary)?;
        for validator in layout.iter_validators() {
            ReleaseStore::in_data_directory(&layout.get_data_directory(validator))
                .stage_binary(&binary, |_| anyhow::Ok(release))?;
        }
        std::fs::remove_file(binary)?;
        let operator = PrivateKey::from_seed(&derive_account_seed(plan, AUCTIONEER as usize));
        let layout = Layout::open(layout.get_directory())?;
        Ok(Some(Self { layout, operator, release, submission_s }))
    }

    /// Returns once the switch block has committed.
    pub(super) async fn switch_release(self, client: Client, origin: ReferenceTime) -> Result<()> {
        sleep(get_duration_until(origin.add_seconds(self.submission_s.into()))).await;
        let changes = vec![ConfigurationChange::ScheduleRelease { release: self.release }];
        self.layout.commit_update(&client, &self.operator, changes).await?;
        while client.get_current_configurations().await?.get_latest().parameters.release.is_none() {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}
