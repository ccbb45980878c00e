//! Account keys in a hardware security module.
//!
//! A key is three objects with one label: an Ed25519 key pair, and an HMAC key from which the module
//! derives each auction's sealing secret. Neither secret key leaves the module.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::sync::{Mutex, PoisonError, RwLock};
use std::time::Duration;

use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::error::{Error, RvError};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, UserType};
use cryptoki::slot::Slot;
use cryptoki::types::AuthPin;
use dalton_types::{
    BidSigner, Digest, Domain, Ed25519, PublicKey, Signature, SignatureCheck, SignatureScheme,
    Signer,
};
use percent_encoding::percent_decode_str;
use zeroize::Zeroizing;

use crate::link::lock_mutex;

const URI_PREFIX: &str = "pkcs11:";
const URI_ATTRIBUTES: [&str; 4] = ["token", "object", "module-path", "pin-source"];
/// The DER encoding of the object identifier 1.3.101.112.
const ED25519_PARAMETERS: [u8; 5] = [0x06, 0x03, 0x2b, 0x65, 0x70];

/// The delays before each further attempt to open a token that seems broken or absent. SoftHSM's
/// token does while the login of another process rewrites its file.
const OPEN_RETRY_DELAYS_MS: [u64; 6] = [10, 20, 40, 80, 160, 320];

/// By serial number and label, the hash of the PIN of this process's last login to each token.
static ACCEPTED_PINS: Mutex<BTreeMap<(String, String), Digest>> = Mutex::new(BTreeMap::new());

/// The paths of the modules that this crate has initialized. PKCS #11 forbids concurrent calls of
/// `C_Initialize`.
static INITIALIZED_MODULES: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());

/// By the path of a module, how often this crate has finalized it.
static RESET_COUNTS: Mutex<BTreeMap<String, u64>> = Mutex::new(BTreeMap::new());

/// Held for reading during the calls of any module, which `C_Finalize` must not overlap.
static FINALIZATION_LOCK: RwLock<()> = RwLock::new(());

/// No variant quotes the URI or the PIN.
#[derive(Debug, thiserror::Error)]
pub enum Pkcs11Error {
    #[error(
        "the PKCS #11 URI must be pkcs11:token=LABEL;object=LABEL?module-path=FILE&pin-source=FILE, \
         of which DALTON_PKCS11_MODULE and DALTON_PKCS11_PIN can replace the last two"
    )]
    InvalidUri,
    #[error("cannot read the pin-source of the PKCS #11 URI: {0}")]
    UnreadablePin(io::Error),
    #[error("the PKCS #11 module has {count} {kind} with label {label:?}, expected {expected}")]
    WrongCount { kind: &'static str, label: String, count: usize, expected: usize },
    #[error("the PKCS #11 objects are not one Ed25519 key pair")]
    InvalidKeyPair,
    #[error("the PKCS #11 token has rejected the PIN; open the key again with the current one")]
    OutdatedPin,
    #[error("the PKCS #11 module failed: {0}")]
    Module(Error),
}

impl From<Error> for Pkcs11Error {
    fn from(error: Error) -> Self {
        Self::Module(error)
    }
}

/// After a failure of the module it opens a new session, so it works again when the module does.
pub struct Pkcs11Key {
    state: Mutex<KeyState>,
    public_key: PublicKey,
}

struct KeyState {
    location: Location,
    /// With the private key.
    session: Option<(LabelledObjects, ObjectHandle)>,
}

/// What a URI names.
struct Location {
    module: Pkcs11,
    module_path: String,
    token_label: String,
    label: String,
    /// `None` once the token has rejected it, because further attempts would lock the token.
    pin: Option<Zeroizing<String>>,
}

/// A logged-in session, and the label of the key's objects.
struct LabelledObjects {
    session: Session,
    label: String,
    /// The module's [`RESET_COUNTS`] when the session was opened.
    reset_count: u64,
}

impl Location {
    fn from_uri(uri: &str) -> Result<Self, Pkcs11Error> {
        let mut attributes = parse_uri(uri).ok_or(Pkcs11Error::InvalidUri)?;
        let mut take_attribute = |name| attributes.remove(name).ok_or(Pkcs11Error::InvalidUri);
        let read_variable = |name| std::env::var(name).map_err(|_| Pkcs11Error::InvalidUri);
        let (token_label, label) = (take_attribute("token")?, take_attribute("object")?);
        let module_path =
            take_attribute("module-path").or_else(|_| read_variable("DALTON_PKCS11_MODULE"))?;
        let pin = Zeroizing::new(match take_attribute("pin-source") {
            Ok(path) => std::fs::read_to_string(path.trim_start_matches("file:"))
                .map_err(Pkcs11Error::UnreadablePin)?,
            Err(_) => read_variable("DALTON_PKCS11_PIN")?,
        });
        Ok(Self {
            module: Pkcs11::new(&module_path)?,
            // Two paths can name one module.
            module_path: std::fs::canonicalize(&module_path)
                .map_or(module_path, |path| path.display().to_string()),
            token_label,
            label,
            pin: Some(pin),
        })
    }

    /// Calls `operation`, and again after `C_Finalize` if the token seems broken or absent: a module
    /// can keep such a state. It spares a module that is in use, or that another library initialized.
    fn run_with_reset<T>(
        &mut self,
        mut operation: impl FnMut(&mut Self) -> Result<T, Pkcs11Error>,
    ) -> Result<T, Pkcs11Error> {
        let mut run_operation = |location: &mut Self| {
            let _guard = FINALIZATION_LOCK.read();
            operation(location)
        };
        let result = run_operation(self);
        if result.as_ref().is_err_and(is_token_broken)
            && let Ok(guard) = FINALIZATION_LOCK.try_write()
            && lock_mutex(&INITIALIZED_MODULES).remove(&self.module_path)
        {
            *lock_mutex(&RESET_COUNTS).entry(self.module_path.clone()).or_default() += 1;
            self.module.clone().finalize()?;
            drop(guard);
            return run_operation(self);
        }
        result
    }

    fn get_reset_count(&self) -> u64 {
        lock_mutex(&RESET_COUNTS).get(&self.module_path).copied().unwrap_or_default()
    }

    /// After a reset, the handle of `session` can be that of another key's, so it is not even closed.
    fn forget_stale_session(&self, session: &mut Option<(LabelledObjects, ObjectHandle)>) {
        std::mem::forget(session.take_if(|it| it.0.reset_count != self.get_reset_count()));
    }

    fn open_session(&mut self, is_writable: bool) -> Result<LabelledObjects, Pkcs11Error> {
        let module = &self.module;
        let arguments = CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK);
        let mut initialized_modules = lock_mutex(&INITIALIZED_MODULES);
        match module.initialize(arguments) {
            Err(Error::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => {}
            result => {
                result?;
                initialized_modules.insert(self.module_path.clone());
            }
        }
        drop(initialized_modules);
        let mut slots = module.get_slots_with_initialized_token()?;
        slots.retain(|&slot| {
            module.get_token_info(slot).is_ok_and(|token| token.label() == self.token_label)
        });
        let slot = take_single(&slots, "tokens", &self.token_label)?;
        let session = if is_writable {
            module.open_rw_session(slot)?
        } else {
            module.open_ro_session(slot)?
        };
        self.log_in(slot, &session)?;
        Ok(LabelledObjects {
            session,
            label: self.label.clone(),
            reset_count: self.get_reset_count(),
        })
    }

    /// A login covers all sessions of the process, and the module checks no PIN while it lasts. So
    /// another PIN than the accepted one ends it, after which the other keys log in again.
    fn log_in(&mut self, slot: Slot, session: &Session) -> Result<(), Pkcs11Error> {
        let pin = self.pin.as_ref().ok_or(Pkcs11Error::OutdatedPin)?.trim_end_matches(['\r', '\n']);
        let (pin_hash, pin) = (Digest::hash_bytes(pin.as_bytes()), AuthPin::from(pin));
        let serial_number = self.module.get_token_info(slot)?.serial_number().to_owned();
        let token = (serial_number, self.token_label.clone());
        let mut accepted_pins = lock_mutex(&ACCEPTED_PINS);
        let mut result = session.login(UserType::User, Some(&pin));
        if let Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) = result {
            if accepted_pins.get(&token) == Some(&pin_hash) {
                return Ok(());
            }
            result = session.logout().and_then(|()| session.login(UserType::User, Some(&pin)));
        }
        match result {
            Ok(()) => drop(accepted_pins.insert(token, pin_hash)),
            Err(Error::Pkcs11(RvError::PinIncorrect, _)) => self.pin = None,
            Err(_) => {}
        }
        Ok(result?)
    }
}

/// No such error counts as a failed login.
fn is_token_broken(error: &Pkcs11Error) -> bool {
    matches!(
        error,
        Pkcs11Error::Module(Error::Pkcs11(
            RvError::GeneralError | RvError::UserPinNotInitialized,
            _
        )) | Pkcs11Error::WrongCount { kind: "tokens", count: 0, .. }
    )
}

impl LabelledObjects {
    fn get_label_attribute(&self) -> Attribute {
        Attribute::Label(self.label.clone().into_bytes())
    }

    fn find_object(
        &self,
        class: ObjectClass,
        kind: &'static str,
    ) -> Result<ObjectHandle, Pkcs11Error> {
        let objects =
            self.session.find_objects(&[Attribute::Class(class), self.get_label_attribute()])?;
        take_single(&objects, kind, &self.label)
    }

    /// Returns the private key, and the public key that verifies its signatures.
    fn find_key_pair(&self) -> Result<(ObjectHandle, PublicKey), Pkcs11Error> {
        let private_key = self.find_object(ObjectClass::PRIVATE_KEY, "private keys")?;
        let public_object = self.find_object(ObjectClass::PUBLIC_KEY, "public keys")?;
        let public_key =
            match self.session.get_attributes(public_object, &[AttributeType::EcPoint])?.pop() {
                // Some modules wrap the point in a DER octet string.
                Some(Attribute::EcPoint(point)) => point.last_chunk().copied().map(PublicKey),
                _ => None,
            };
        let public_key = public_key.ok_or(Pkcs11Error::InvalidKeyPair)?;
        self.sign_digest(private_key, public_key, Domain::Reply, Digest::ZERO)?;
        Ok((private_key, public_key))
    }

    /// Verifies the signature, because a module can give an outdated handle to another key.
    fn sign_digest(
        &self,
        private_key: ObjectHandle,
        public_key: PublicKey,
        domain: Domain,
        digest: Digest,
    ) -> Result<Signature, Pkcs11Error> {
        let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
        let bytes =
            self.session.sign(&mechanism, private_key, &domain.create_signed_bytes(&digest))?;
        let signature = Signature(bytes.try_into().map_err(|_| Pkcs11Error::InvalidKeyPair)?);
        let check = SignatureCheck { domain, digest, public_key, signature };
        Ed25519.verify_all(&[check]).then_some(signature).ok_or(Pkcs11Error::InvalidKeyPair)
    }

    /// Adds each new object to `created`. The HMAC key comes first, so that not even a crash leaves
    /// a key pair that cannot seal.
    fn generate_keys(&self, created: &mut Vec<ObjectHandle>) -> Result<(), Pkcs11Error> {
        use Attribute::{EcParams, Extractable, Private, Sensitive, Sign, Token, ValueLen};
        let (session, label) = (&self.session, self.get_label_attribute());
        let public = [label.clone(), Token(true), EcParams(ED25519_PARAMETERS.into())];
        let private =
            [label, Token(true), Private(true), Sensitive(true), Extractable(false), Sign(true)];
        let hmac = [Attribute::KeyType(KeyType::GENERIC_SECRET), ValueLen(32.into())];
        let hmac = [&private[..], &hmac].concat();
        created.push(session.generate_key(&Mechanism::GenericSecretKeyGen, &hmac)?);
        let pair =
            session.generate_key_pair(&Mechanism::EccEdwardsKeyPairGen, &public, &private)?;
        created.extend(<[_; 2]>::from(pair));
        Ok(())
    }

    fn derive_secret(&self, context: &[u8]) -> Result<Zeroizing<Vec<u8>>, Pkcs11Error> {
        let key = self.find_object(ObjectClass::SECRET_KEY, "HMAC keys")?;
        Ok(Zeroizing::new(self.session.sign(&Mechanism::Sha256Hmac, key, context)?))
    }
}

impl Pkcs11Key {
    /// `uri` follows RFC 7512.
    pub fn open(uri: &str) -> Result<Self, Pkcs11Error> {
        let mut location = Location::from_uri(uri)?;
        let mut delays_ms = OPEN_RETRY_DELAYS_MS.into_iter();
        let (key_pair, objects) = loop {
            let result = location.run_with_reset(|location| {
                let objects = location.open_session(false)?;
                Ok((objects.find_key_pair()?, objects))
            });
            match delays_ms.next().filter(|_| result.as_ref().is_err_and(is_token_broken)) {
                Some(delay_ms) => std::thread::sleep(Duration::from_millis(delay_ms)),
                None => break result?,
            }
        };
        Ok(Self::new(location, objects, key_pair))
    }

    /// Creates the objects in the token, which must have none with the label. A failure leaves none.
    pub fn generate(uri: &str) -> Result<Self, Pkcs11Error> {
        let mut location = Location::from_uri(uri)?;
        let _guard = FINALIZATION_LOCK.read();
        let objects = location.open_session(true)?;
        if let count @ 1.. = objects.session.find_objects(&[objects.get_label_attribute()])?.len() {
            return Err(Pkcs11Error::WrongCount {
                kind: "objects",
                label: objects.label,
                count,
                expected: 0,
            });
        }
        let mut created = Vec::new();
        let result = objects.generate_keys(&mut created).and_then(|()| objects.derive_secret(&[0]));
        let key_pair = result.and_then(|_| objects.find_key_pair()).inspect_err(|_| {
            // The first error is the one to report.
            created.iter().rev().for_each(|&object| drop(objects.session.destroy_object(object)));
        })?;
        Ok(Self::new(location, objects, key_pair))
    }

    fn new(
        location: Location,
        objects: LabelledObjects,
        (private_key, public_key): (ObjectHandle, PublicKey),
    ) -> Self {
        let state = KeyState { location, session: Some((objects, private_key)) };
        Self { state: Mutex::new(state), public_key }
    }

    /// Calls `operation` with the private key, and after a failure once more in a new session.
    fn run_operation<T>(
        &self,
        operation: impl Fn(&LabelledObjects, ObjectHandle) -> Result<T, Pkcs11Error>,
    ) -> io::Result<T> {
        let KeyState { location, session } = &mut *lock_mutex(&self.state);
        let result = location.run_with_reset(|location| {
            location.forget_stale_session(session);
            if let Some(Ok(output)) =
                session.as_ref().map(|(objects, key)| operation(objects, *key))
            {
                return Ok(output);
            }
            // The new session can get the handle of the old one, so that is closed first.
            *session = None;
            let objects = location.open_session(false)?;
            let (private_key, public_key) = objects.find_key_pair()?;
            if public_key != self.public_key {
                return Err(Pkcs11Error::InvalidKeyPair);
            }
            operation(&session.insert((objects, private_key)).0, private_key)
        });
        result.map_err(io::Error::other)
    }
}

impl Drop for Pkcs11Key {
    fn drop(&mut self) {
        let _guard = FINALIZATION_LOCK.read();
        let KeyState { location, session } =
            self.state.get_mut().unwrap_or_else(PoisonError::into_inner);
        location.forget_stale_session(session);
        *session = None;
    }
}

impl Signer for Pkcs11Key {
    fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    fn sign_digest(&self, domain: Domain, digest: &Digest) -> Signature {
        self.try_sign_digest(domain, digest).unwrap_or_else(|error| panic!("{error}"))
    }

    fn try_sign_digest(&self, domain: Domain, digest: &Digest) -> io::Result<Signature> {
        self.run_operation(|objects, key| {
            objects.sign_digest(key, self.public_key, domain, *digest)
        })
    }

    fn is_blocking(&self) -> bool {
        true
    }
}

impl BidSigner for Pkcs11Key {
    fn derive_sealing_secret(&self, context: &[u8]) -> io::Result<Zeroizing<[u8; 32]>> {
        let secret = self.run_operation(|objects, _| objects.derive_secret(context))?;
        secret[..].try_into().map(Zeroizing::new).map_err(io::Error::other)
    }
}

/// Returns the attributes of a PKCS #11 URI, whose scheme can have any letter case.
pub(crate) fn strip_scheme(text: &str) -> Option<&str> {
    let (scheme, attributes) = text.trim_start().split_at_checked(URI_PREFIX.len())?;
    scheme.eq_ignore_ascii_case(URI_PREFIX).then_some(attributes)
}

fn parse_uri(uri: &str) -> Option<HashMap<&str, String>> {
    let mut attributes = HashMap::new();
    for attribute in strip_scheme(uri)?.split([';', '?', '&']) {
        let (name, value) = attribute.split_once('=')?;
        let value = percent_decode_str(value).decode_utf8().ok()?.into_owned();
        if !URI_ATTRIBUTES.contains(&name) || attributes.insert(name, value).is_some() {
            return None;
        }
    }
    Some(attributes)
}

fn take_single<T: Copy>(found: &[T], kind: &'static str, label: &str) -> Result<T, Pkcs11Error> {
    match *found {
        [single] => Ok(single),
        _ => Err(Pkcs11Error::WrongCount {
            kind,
            label: label.to_owned(),
            count: found.len(),
            expected: 1,
        }),
    }
}
