use bytes::Bytes;
use dalton_archive::Inventory;

use crate::support::*;

#[tokio::test]
async fn each_lost_or_changed_object_is_found_and_an_unchanged_store_costs_only_listings() {
    let (history, store) = (History::with_outage(), TestStore::new());
    let archive = history.write_archive(&store.store, WINDOW_MS).await.unwrap();
    let is_damaged = async |inventory: &mut Inventory| has_damage(&archive, inventory).await;
    let mut inventory = Inventory::new(archive.clone());
    assert!(!is_damaged(&mut inventory).await);
    let saved_bytes = inventory.encode_records();
    let mut inventory = Inventory::from_bytes(archive.clone(), &saved_bytes).unwrap();
    let other_store = TestStore::new();
    let other_archive = history.write_archive(&other_store.store, WINDOW_MS).await.unwrap();
    assert!(Inventory::from_bytes(other_archive, &saved_bytes).is_err());
    let read_count = store.store.get_read_count();
    assert!(!is_damaged(&mut inventory).await);
    assert_eq!(store.store.get_read_count() - read_count, 4);

    for prefix in ["indexes", "segments", "heights"] {
        let paths = store.list_paths(prefix).await;
        assert!(!paths.is_empty());
        for path in paths {
            let bytes = store.read_object(&path).await;
            for content in [None, Some(bytes.slice(..bytes.len() - 1))] {
                store.set_object(&path, content).await;
                assert!(is_damaged(&mut inventory).await, "{path}");
                assert!(is_damaged(&mut Inventory::new(archive.clone())).await, "{path}");
            }
            store.set_object(&path, Some(Bytes::from(vec![0; bytes.len()]))).await;
            assert!(is_damaged(&mut inventory).await, "{path}");
            assert!(is_damaged(&mut Inventory::new(archive.clone())).await, "{path}");
            store.set_object(&path, Some(bytes)).await;
            assert!(!is_damaged(&mut inventory).await, "{path}");
        }
    }
}
