//! Account keys in a hardware security module.
//!
//! A key is three objects with one label: an Ed25519 key pair, and an HMAC key from which the module
//! derives each auction's sealing secret. Neither secret key leaves the module.

use std::collections::HashMap;
use std::io;
use std::sync::Mutex;

use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::error::{Error, RvError};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, UserType};
use cryptoki::types::AuthPin;
use dalton_types::{
    BidSigner, Digest, Domain, Ed25519, PublicKey, Signature, SignatureCheck, SignatureScheme,
    Signer,
};
use percent_encoding::percent_decode_str;
use zeroize::Zeroizing;

use crate::link::lock_mutex;

pub const URI_PREFIX: &str = "pkcs11:";
const URI_ATTRIBUTES: [&str; 4] = ["token", "object", "module-path", "pin-source"];
/// The DER encoding of the object identifier 1.3.101.112.
const ED25519_PARAMETERS: [u8; 5] = [0x06, 0x03, 0x2b, 0x65, 0x70];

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
    #[error("the PKCS #11 module failed: {0}")]
    Module(Error),
}

impl From<Error> for Pkcs11Error {
    fn from(error: Error) -> Self {
        Self::Module(error)
    }
}

pub struct Pkcs11Key {
    objects: Mutex<LabelledObjects>,
    private_key: ObjectHandle,
    public_key: PublicKey,
}

/// A logged-in session, and the label of the key's objects.
struct LabelledObjects {
    session: Session,
    label: String,
}

impl LabelledObjects {
    fn open_session(uri: &str, is_writable: bool) -> Result<Self, Pkcs11Error> {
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

        let module = Pkcs11::new(module_path)?;
        let arguments = CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK);
        ignore_error(module.initialize(arguments), RvError::CryptokiAlreadyInitialized)?;
        let mut slots = module.get_slots_with_initialized_token()?;
        slots.retain(|&slot| {
            module.get_token_info(slot).is_ok_and(|token| token.label() == token_label)
        });
        let slot = take_single(&slots, "tokens", &token_label)?;
        let session = if is_writable {
            module.open_rw_session(slot)?
        } else {
            module.open_ro_session(slot)?
        };
        let pin = AuthPin::from(pin.trim_end_matches(['\r', '\n']));
        ignore_error(session.login(UserType::User, Some(&pin)), RvError::UserAlreadyLoggedIn)?;
        Ok(Self { session, label })
    }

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
}

impl Pkcs11Key {
    /// `uri` follows RFC 7512.
    pub fn open(uri: &str) -> Result<Self, Pkcs11Error> {
        Self::from_objects(LabelledObjects::open_session(uri, false)?)
    }

    /// Creates the objects in the token, which must have none with the label.
    pub fn generate(uri: &str) -> Result<Self, Pkcs11Error> {
        use Attribute::{EcParams, Extractable, Private, Sensitive, Sign, Token, ValueLen};
        let objects = LabelledObjects::open_session(uri, true)?;
        let (session, label) = (&objects.session, objects.get_label_attribute());
        if let count @ 1.. = session.find_objects(std::slice::from_ref(&label))?.len() {
            return Err(Pkcs11Error::WrongCount {
                kind: "objects",
                label: objects.label,
                count,
                expected: 0,
            });
        }
        let public = [label.clone(), Token(true), EcParams(ED25519_PARAMETERS.into())];
        let mut secret = vec![
            label,
            Token(true),
            Private(true),
            Sensitive(true),
            Extractable(false),
            Sign(true),
        ];
        session.generate_key_pair(&Mechanism::EccEdwardsKeyPairGen, &public, &secret)?;
        secret.extend([Attribute::KeyType(KeyType::GENERIC_SECRET), ValueLen(32.into())]);
        session.generate_key(&Mechanism::GenericSecretKeyGen, &secret)?;
        Self::from_objects(objects)
    }

    fn from_objects(objects: LabelledObjects) -> Result<Self, Pkcs11Error> {
        let private_key = objects.find_object(ObjectClass::PRIVATE_KEY, "private keys")?;
        let public_object = objects.find_object(ObjectClass::PUBLIC_KEY, "public keys")?;
        let public_key =
            match objects.session.get_attributes(public_object, &[AttributeType::EcPoint])?.pop() {
                // Some modules wrap the point in a DER octet string.
                Some(Attribute::EcPoint(point)) => point.last_chunk().copied().map(PublicKey),
                _ => None,
            };
        let public_key = public_key.ok_or(Pkcs11Error::InvalidKeyPair)?;
        let key = Self { objects: Mutex::new(objects), private_key, public_key };
        let (domain, digest) = (Domain::Reply, Digest::ZERO);
        let check = SignatureCheck {
            domain,
            digest,
            public_key,
            signature: key.try_sign(domain, &digest)?,
        };
        Ed25519.verify_all(&[check]).then_some(key).ok_or(Pkcs11Error::InvalidKeyPair)
    }

    fn try_sign(&self, domain: Domain, digest: &Digest) -> Result<Signature, Pkcs11Error> {
        let message = domain.create_signed_bytes(digest);
        let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
        let bytes =
            lock_mutex(&self.objects).session.sign(&mechanism, self.private_key, &message)?;
        bytes.try_into().map(Signature).map_err(|_| Pkcs11Error::InvalidKeyPair)
    }
}

impl Signer for Pkcs11Key {
    fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    /// If the module fails, this logs the cause and returns an invalid signature. Submitting that
    /// has the final outcome [`dalton_types::Refusal::InvalidSignature`].
    fn sign_digest(&self, domain: Domain, digest: &Digest) -> Signature {
        self.try_sign(domain, digest)
            .inspect_err(|error| tracing::error!("{error}"))
            .unwrap_or(Signature::ZERO)
    }
}

impl BidSigner for Pkcs11Key {
    fn derive_sealing_secret(&self, context: &[u8]) -> io::Result<Zeroizing<[u8; 32]>> {
        let objects = lock_mutex(&self.objects);
        let key =
            objects.find_object(ObjectClass::SECRET_KEY, "HMAC keys").map_err(io::Error::other)?;
        let secret = objects.session.sign(&Mechanism::Sha256Hmac, key, context);
        let secret = Zeroizing::new(secret.map_err(io::Error::other)?);
        secret[..].try_into().map(Zeroizing::new).map_err(io::Error::other)
    }
}

fn parse_uri(uri: &str) -> Option<HashMap<&str, String>> {
    let mut attributes = HashMap::new();
    for attribute in uri.strip_prefix(URI_PREFIX)?.split([';', '?', '&']) {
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

/// A process initializes a module and logs into a token once, for all its keys.
fn ignore_error(result: Result<(), Error>, ignored: RvError) -> Result<(), Error> {
    match result {
        Err(Error::Pkcs11(code, _)) if code == ignored => Ok(()),
        result => result,
    }
}
